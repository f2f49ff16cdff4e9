# t-kafka-5 and t-kafka-6: large transactions on disks with little room

**Open.** An independent test with stock clients found both, each in 4 runs of 4. No fix has been tried. The causes are from reading, and the marked tests show only the planner's part.

**t-kafka-5.** Transactions of 100 to 150 MB stopped all appends, on disks with under about twice that to spare. Staged batches are in the state, and so in both checkpoints, whose reserve is only an eighth of the last one.
With no checkpoint no segment is dropped. The state cannot shrink, since neither an abort nor a timeout is logged on full disks (`TestAnAbortFreesItsStagedRecordsOnFullDisks`).
A fix must reserve the checkpoints' room as batches are staged, or refuse them, and let aborts use the open segment's reserve.

**t-kafka-6.** The disks filled while a commit of 100 MB was being published. Until there was room, `read_committed` had 500 credits and 56 of their debits.
The decision reserves no room for the second copy that publishing writes (`TestFullDisksLeaveNoCommitHalfDone`). A fix must have a majority reserve it first.
