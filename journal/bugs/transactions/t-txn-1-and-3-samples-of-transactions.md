# t-txn-1 and t-txn-3: staged batches weighed nothing

**Found by** an independent test of transactions, on real processes.

**How it showed.** With 115 MB live and 85 MB free, an erasure began a copy and filled the disks (t-txn-1). Expired records that transactions had written were never collected (t-txn-3).

**Cause.** A stretch is judged by the first MB or so of a segment. A staged batch counted as neither live nor dead, so a stretch whose sample had only those weighed nothing.

**Fix.** A staged batch is dead, since no collection copies it. A sample reads on, at most to its segment's end, until the staged and the published bytes in it are within a sixteenth of its size.
The packs of a base that has since been trimmed also count as dead now.

| option, rejected by reasoning | why not |
| --- | --- |
| Only call them dead | The stretch then seems wholly dead, and t-txn-1 stays. |
| Half dead, and half as their forecast offsets will be | An aborted transaction would seem half live for ever, and deny room to the collection that frees it. |

**Tests.** `TestAnErasureBeginsNoCopyOfTransactionsThatCannotFit` and `TestTrimmedTransactionsAreCollected`. On real processes the first case now logs a warning and saves all appends. The fast form of the second has 2 collections and 79 MB, where it had none and 195.

**Cost.** A sampling reads up to a transaction's two copies at each of 17 places. With transactions as large as segments, or aborted ones, that is up to 17 segments each minute, where it was 16 MiB.

## Checkpoints kept a transaction's size

Staged batches are in the state, and a checkpoint's file never shrank. After a transaction had timed out, one kept 27 MB. Both files are now cut back to the state and its reserve, once either is known to be twice that.
The same case leaves 1 MB. The test is `TestCheckpointsGiveBackTheRoomOfATransactionThatHasEnded`. A replica knows only the sizes that it has seen since its start, so a file that was already oversized then stays so until the next large transaction.

With these changes the marked test of t-kafka-6 stopped failing, though nothing here fixes that bug. Its disks now also lose any room that is freed after they fill.

## A batch behind one that found no room

Near-full disks once failed a librdkafka transaction with OUT_OF_ORDER_SEQUENCE_NUMBER. By reading, the batch behind a refused one was judged a gap before its room was looked at. It is now refused for room too, as an idempotent producer's already was.
`TestALargeTransactionIsNeitherStagedNorDecidedBeyondTheRoomToPublishIt` has the case. Two real runs without the fix did not show the error, so this cause is not proved. If room returns between the two batches, or only the second fits, that is still told of a gap.
