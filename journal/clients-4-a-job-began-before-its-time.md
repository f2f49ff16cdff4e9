# clients-4: a job from a time to come handled earlier entries

**Found by** an independent test of the Go client. From a time 4 s ahead, `Read` gave 10 entries, and `Process` saved 48 outputs.

**Cause.** Such a read starts at the end, and the reader holds early batches back. `Process` made a cursor of the reader's index, and lost the time.

**Fix.** It waits for the read's first entry, and creates the cursor there. Every 5 s it looks whether someone else has.
To wait only until the clock has passed the time would still let in a backfill's earlier dates. To keep the time in the cursor would change the state and every move.

**Test.** `TestAJobFromATimeYetToComeHandlesNothingEarlier`, with and without shards.

**Cost.** The job has no cursor, and so no lag, until then. One that computes its time anew at each start should use `AtEnd`.

**Left.** `Reader.Position` and the `next` of `/v1/read` are plain indexes, and cannot carry a time that no entry has reached. Their documents now say to go on from the time. `/v1/follow` has it in its IDs.
