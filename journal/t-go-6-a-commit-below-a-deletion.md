# t-go-6: a commit below a stream's deletion was confirmed and hidden

2027-01-09. Found by an independent test of the Go client and HTTP, on real processes.

**How it showed.** A stream was deleted at offset 3, and begun again. `group set --to 0` succeeded, and OffsetFetch said that there was no offset. 59dc9c7f returned 0.

**Cause.** `CommittedOffsets` hides every offset below the deletion, since it cannot tell when one was committed.

**Fix.** The planner raises such a commit to where the stream began again (`raisedPastDeletions`). OffsetFetch and `tideline groups` both say 3, and the group reads all that there is.
To return 0 would take a date in each stored offset.

**Test.** `TestARewindPastAStreamsDeletionIsKept`.

**Cost.** Once any stream is trimmed, a lookup for each commit to a partition 0. The offset that is fetched is not the one that was sent.

**A row that had left memory** was not looked at, so that commit was hidden still. Once any file of rows has a trim, a commit now waits for its topics' rows, as an append does: `TestARewindPastADeletionIsKeptThoughTheRowHasLeftMemory`.
That costs a search of the files for a commit to a quiet implied topic.

**Left.** The offset is read back raised: `TestARewindPastAStreamsDeletionIsReadBackAsItWasSent`, marked. A commit of 0 from before the deletion must be hidden, and one from after it shown, and in a file of shelved offsets they are the same bytes.
Only a new field there tells them apart, and those files have no version. That was not built.
