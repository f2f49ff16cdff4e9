# K10: a batch that its producer gave up on joined the next transaction

**Current.** A request that was held up past its transaction's abort or commit is refused, and a live client repeats it at most once.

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

## 2027-01-10: K10b, without a pause in every transaction

An independent test held a first try of offsets past its commit, and the group went back from 20 to 10. Apache Kafka did the same.

The leader now takes offsets only with the number of the open transaction, once any transaction has ended in the epoch. The question was when a door may supply that number.

| option | verdict |
| --- | --- |
| Only after a refusal and a repeat | A pause of 100 to 300 ms in every transaction. |
| Log the connection that last staged offsets, and trust that one | It needs a new form of the command. |
| Trust a connection that staged offsets in the transaction before | Wrong if a transaction sends offsets twice, and the second is the one that is held up. |
| **Trust a connection if exactly one staging has followed its last request** | Chosen. A retry elsewhere would have made two. The row keeps the steps of its last two stagings in memory only, since to lose them costs just a repeat. |

The door needs a current view of the row for that, so these offsets now wait for a linearizable read.

A batch can be left on its way only by a program that commits after a send has failed. sarama does not allow that, contrary to what was thought: a failed batch puts its transaction in a state that must be aborted. kafkajs does allow it.
So each of its transactions is guarded as if the last had been aborted. It is refused once, is sent to the node at which it adds its partitions, and is refused no more while it stays there.

The first version knew kafkajs by its Produce request, which aiokafka's resembles. From what I recall aiokafka adds partitions on a connection of its own, so it would have been refused in every transaction. The mark is now taken from the request that opens the transaction, and kept in the row.

On three replicas, on a crowded machine:

| client | 122d1224 | now |
| --- | --- | --- |
| librdkafka, the median of 100 transactions with offsets, three times | 7.7, 7.2 and 8.2 ms | 5.3, 5.8 and 5.7 ms, and none over 100 |
| kafkajs, four producers of 25 transactions with offsets | about 20 ms each | the same, but three of the four paid about 300 ms once, in their second |

The first row's gain is noise: the final version had 8.2, 7.4 and 7.6 ms, and two of four kafkajs producers paid the pause. kafkajs pays again whenever a refresh of its metadata moves it, and [K10c](K10c-refusals-after-an-abort.md) can now meet it without an abort.

**Left.** A library that is not known here, and lets a program ignore a failed batch, is not guarded after a commit.

**Tests.** The two that were marked, and `TestOnlyOffsetsOnAnotherConnectionThanTheLastAreAskedAgainAfterACommit` on real processes. The simulator's counters now replay the last transaction's offsets just before a commit, and `late-offsets-join` is planted.
