# W15: a producer of equal batches stays stuck (open)

**How it showed.** A review of W12's fix found that a sarama producer which raises its epoch, repeats equal batches and seldom writes fails until it is forgotten.

**Cause.** Since that fix, such batches look like a retry that was dated anew. The double that it prevents is worse.

**Fix.** None is known that is safe. To read the saved batches back shows only that the contents are equal, which both a retry and a new batch would be.
Since the door does that, the same goes for batches that each hold a record of the last five.

**Test.** `TestAProducerOfEqualBatchesThatSeldomWritesCanRaiseItsEpoch` is expected to fail.

[W12](W12-late-copy-of-a-renumbered-batch.md#a-batch-that-is-dated-anew) has what was considered.

## Each batch twice

A real sarama 1.62 sent each value twice in a row to each of 16 partitions, one record at a time, with half of the partitions a step ahead. Once it had raised its epoch every repeat failed as unknown, 1,600 of 3,200 sends, and so it did on e42393b.
Each failure raises the epoch before the next partition's repeat. The log refuses a whole batch by its digest, which no limit on comparisons ends, and each success between ends the count of five.

To believe it in the end would double the batches of a client that gives up on answers and keeps its connection, which sends the same bytes. So it stays refused.
`TestAProducerThatSendsEachBatchTwiceComesToBeBelieved` is expected to fail.
