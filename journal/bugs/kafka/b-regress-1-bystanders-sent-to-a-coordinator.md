# b-regress-1: one producer's aborts send other clients to a node that they cannot reach

2027-01-09. Fixed but for a short window. Found by an independent test of [the steering after an abort](b-final-2-sarama-sent-to-an-unreachable-node.md), on real processes. It came with that steering.

**How it shows.** One sarama producer aborts a transaction each second. Plain sarama producers of the same topic cannot reach the leader's Kafka port. Their sends fail with "connection refused".

| case | sends that failed |
| --- | --- |
| before | 9 of 30 |
| commits in place of aborts | 0 of 20 |
| 59dc9c7f | 0 of 20 |
| now | 0 of 60 |

**Cause.** A request for metadata does not say whose it is. Every node named the coordinator for up to 2 s, though the aborted producer's batch had long been taken.

**Fix.** It is named only while a partition of the topic has had no batch since the abort. To steer only the producer's own address was not tried: it would not help a producer behind proxies.

**Test.** `TestNobodyIsSentToACoordinatorOnceItsPartitionsHaveHadABatch`.

**Cost.** None was seen. On five nodes, 30 sarama and 12 kafkajs producers that abort every other transaction all finished, before and after. kafkajs's slowest transaction took 1.0 s in both.

**What is left,** from reading. Others are still sent there between a partition's adding and its batch, which is about one of the producer's pauses. If the producer dies just then, it is 2 s.

`TestOneProducersAbortSendsNoOtherClientToItsNode` shows what is still open, and is expected to fail.
