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

## It was read back raised

A commit of 0 from before the deletion must be hidden, and one from after it shown. In a file of shelved offsets they were the same bytes, and those files have no version.

**Fix.** The stored offset is still raised, and now also says by how much. OffsetFetch and listings subtract that. The field follows the partition when bit 32 of that is set, which no earlier number has.
So old files and frames read as they did. The wrong guess was that a new field needs a version.

A count of deletions in the group's row, as created topics have, would not do. Offsets leave the shelf while a frame is applied, when the stream's row may be in a file.

**Test.** `TestARewindPastAStreamsDeletionIsReadBackAsItWasSent`, no longer marked. It now also deletes the stream again, which must hide the commit.

**Cost.** About five bytes in such an offset. Its consumer fetches below the topic's start, as after any trim, and goes by its reset policy.
