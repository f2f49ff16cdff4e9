# K10: a batch that its producer gave up on joined the next transaction

The manual admitted it, and Kafka before KIP-890 does the same.

**Cause.** There a Produce names only an epoch and a sequence number. If a batch never arrived, and the producer aborts without a new epoch, the next transaction's first batch has the same two. Offsets have no number at all.

| idea | verdict |
| --- | --- |
| Refuse a connection that is older than the last EndTxn's | A sound producer keeps its connections for Produce across transactions, and they can be at other nodes. |
| Have each connection ask again once in each transaction, as a late EndTxn does | It would cost every transaction a retry's pause. |
| **Have each connection ask again once after each abort** | Chosen. |

**Fix.** Such an abort is logged as `AbandonTxn`, and the row keeps its transaction's number. Batches and offsets carry the latest number in which their connection has heard from its client, and the leader refuses one that is not later.
A connection hears that when it adds to a transaction, or when a request that it has refused comes again. Any later request would not do, since a stalled connection can hold several.

kafkajs needs two exceptions. Its retry can be for other partitions, so there any request that follows the refusal counts. It has only one in flight.
And it retries offsets only after `UNKNOWN_TOPIC_OR_PARTITION`, since its list misspells the coordinator's codes.

**Tests.** `TestAnAbortedTransactionsLateRequestsDoNotJoinTheNext` on real processes, `TestABatchThatWasGivenUpDoesNotJoinTheNextTransaction`, and `TestSaramaGoesOnAfterAborts`. The simulator's producers now give up batches, which arrive as the next transaction begins. Left to chance, they missed the planted bug `abandoned-batch-joins` in 65 seeds. The fifth now catches it.

**Cost.** A field in the row, and a retry or two after each abort. kafkajs's offsets wait for a linearizable read. In a trial, each client aborted every other of 12 transactions, and all gave the right records and offsets.

| client | seconds, with its start |
| --- | --- |
| Java 3.9; 4.4, which is not affected | 2.7; 2.5 |
| librdkafka | 4.1 |
| sarama | 1.4 to 2.5 |
| kafkajs, with three sends at once | 0.9 to 11.5, and 1.0 to 1.4 before |

kafkajs asks who leads after each refusal, and so can be refused at several nodes. By reading, sends that then overlap at two nodes can fail, as in [W51](../kafka/W51-a-number-reused-before-its-retry.md). That did not happen in 42 aborts.

## Still open

[K10c](K10c-refusals-after-an-abort.md). The refusals can use up the retries of kafkajs, if it moves between many nodes long after the abort.

K10b. After a commit nothing is asked again. So a first try of offsets that a retry overtook can join the next transaction, and so can a batch whose failure the program ignored. The second idea would stop both, at 100 to 300 ms for every transaction.

`TestABatchThatWasHeldUpPastACommitDoesNotJoinTheNextTransaction` and `TestOffsetsThatWereHeldUpPastACommitDoNotJoinTheNextTransaction` show what is still open, and are expected to fail.
