# W15: a producer of equal batches stays stuck (open)

**How it showed.** A review of W12's fix found that a sarama producer which raises its epoch, repeats equal batches and seldom writes fails until it is forgotten.

**Cause.** Since that fix, such batches look like a retry that was dated anew. The double that it prevents is worse.

**Fix.** None is known that is safe. To read the saved batches back shows only that the contents are equal, which both a retry and a new batch would be.
Since the door does that, the same goes for batches that each begin with a record of the last five.

**Test.** `TestAProducerOfEqualBatchesThatSeldomWritesCanRaiseItsEpoch` is expected to fail.

[W12](W12-late-copy-of-a-renumbered-batch.md#a-batch-that-is-dated-anew) has what was considered.
