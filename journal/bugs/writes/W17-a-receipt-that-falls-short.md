# W17: a redated batch was saved twice behind an older receipt

**How it showed.** A review of W12's fix had a redated retry saved twice, on a connection that had acknowledged earlier batches.

**Cause.** The door warned of redating only when it had no receipt. The log saw that the receipt fell short, and went by the date.

**Fix.** The door says both, and the log then believes no date.

**Test.** `TestARedatedBatchIsNotSavedTwiceAfterTheNodeSaidThatItTimedOut` and `TestARedatedBatchIsNotSavedTwiceOnAConnectionWithAnOlderReceipt` fail without it.

[W12](../kafka/W12-late-copy-of-a-renumbered-batch.md#a-batch-that-is-dated-anew) has the cost.

**With real clients.** One trial of a minute each ran librdkafka, kafkajs, sarama and franz-go under faults against five replicas with this fix, and against two mixtures of those and ae7ce19.
Each saved about 79,000 records, and none was lost, doubled or reordered. The replicas agreed, and so did the checkpoints that old and new ones took at one position.
In one mixture librdkafka reported 477 records as failed, of which 9 were saved. The trial is not kept as a test.
