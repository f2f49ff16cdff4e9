# clients-4: a job from a time to come handled earlier entries

**Current.** Until a read from a time has reached it, its `next` or `Position` is a number above every index, which stands for that time.

**Found by** an independent test of the Go client. From a time 4 s ahead, `Read` gave 10 entries, and `Process` saved 48 outputs.

**Cause.** Such a read starts at the end, and the reader holds early batches back. `Process` made a cursor of the reader's index, and lost the time.

**Fix.** It waits for the read's first entry, and creates the cursor there. Every 5 s it looks whether someone else has.
To wait only until the clock has passed the time would still let in a backfill's earlier dates. To keep the time in the cursor would change the state and every move.

**Test.** `TestAJobFromATimeYetToComeHandlesNothingEarlier`, with and without shards.

**Cost.** The job has no cursor, and so no lag, until then. One that computes its time anew at each start should use `AtEnd`.

**Left.** `Reader.Position` and the `next` of `/v1/read` are plain indexes, and cannot carry a time that no entry has reached. Their documents now say to go on from the time. `/v1/follow` has it in its IDs.

No index can be right there. Say that the log ends at N. If the next entry has reached the time, any `next` above N skips it. If it has not, any other lets it in. The answer is given before that entry exists.
To leave `next` out would break every loop that polls from the present. So `TestAPageFromATimeYetToComeLeadsToNothingEarlier` stays marked.

## b-reads-1: that fix made a job from "now" skip entries

**Found by** an independent test of the fix. A job from `AtTime(time.Now())` ran on a quiet stream and stopped. Ten entries came, and after its restart it handled none of them, with no error.

**Cause.** Nothing was stored until an entry came, so the second start's later time counted. The wrong guess is under "Cost" above: advice to use `AtEnd` does not help a program that worked before.

**Fix.** A job waits only while its time is to come, and for 1 to 6 s more, for earlier entries that are on their way. Otherwise it creates the cursor at the first entry that has reached the time, or else at the linearizable end.

**Test.** `TestAJobFromNowHandlesWhatCameWhileItWasDown`, for a stream and for a topic that does not exist yet.

**Cost.** Once the cursor exists, the job gets every later append, however it is dated, as it did at first. A job that stops while it still waits has stored nothing. Only a time in the cursor would be exact, and that is a change of format.

## 2027-01-10: `next` need not be an index

"No index can be right" was true, and the wrong guess was that `next` must be one. An independent review proposed a number that stands for the time.

| option (the others by reasoning) | why or why not |
| --- | --- |
| A new field, or a string | Every polling loop would have to change. |
| 2^52 plus the time | No room for times before 1970, which reads take. |
| **3 × 2^51 plus the signed time** | It stays in [2^52, 2^53), so it is exact in JavaScript, and above any index that restores can leap to. It is never less than `end`, so paging stops there. |

`from` and `AtIndex` take it back. A cursor refuses it as beyond the end, and `Process` still creates its cursor at a true index, as above.

**Cost.** The number has no room for an index as well. So a loop that polls a quiet prefix from a time searches from that time again until its first entry. `/v1/follow` has both in its IDs.
`TestAPageFromATimeYetToComeLeadsToNothingEarlier` is unmarked, and now also polls in Go, and past the time.
