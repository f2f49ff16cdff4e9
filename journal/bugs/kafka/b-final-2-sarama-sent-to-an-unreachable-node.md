# b-final-2: after an abort, sarama is sent to a node that it cannot reach

2027-01-09. Fixed. Found by an independent test of [the steering after an abort](../transactions/K10c-refusals-after-an-abort.md), on real processes. It came with that change.

**How it shows.** Of three replicas, the one after the leader refuses the client's connections. Each producer sends 200 records in each of four transactions, and aborts the second. The third fails with "connection refused".

| case | producers that failed | before the change |
| --- | --- | --- |
| default retries | 8 of 20 | 0 of 20 |
| a `Producer.Retry.Max` of 20 | 5 of 10 | 0 of 10 |
| no abort | 0 of 10 | |
| every node in reach | 0 of 10 | |

**Cause,** from reading. For 2 s every door names `commonNode`, whatever the client can reach. That is [H8](H8-sarama-sent-back.md) again.

**Fix.** Two rules replace `commonNode`.

- The connection that adds a partition is refused nothing, and the client has just reached its node. So when a partition is added that has had no batch since the abort, the log records that node (`ExtendTxnAt`), and for 2 s every door names it.
- sarama never gives a number twice in an epoch. Once a partition has had a batch since the abort, no earlier batch can have its next number, so sarama's are taken from any connection. That ends K10c for sarama.

| option (the others by reasoning) | why not |
| --- | --- |
| Let the leader take a second copy, from any connection, for a retry | Two tries that were given up can both come late. K10 would be back. |
| Undo the steering | A quarter of producers failed with no fault at all. |
| Steer only the producer's own address | Proxies can give it another at each node. Its own is preferred, and any other's will do. |

| case | before | now |
| --- | --- | --- |
| the one above, with four aborts | 6 of 10 failed | 0 of 30 |
| sarama; 5 nodes and 7 partitions, or 3 and 64 | | 0 of 80; 0 of 30 |
| ten sarama producers on one topic | | 0 of 20 |
| kafkajs, three sends at once, 5 nodes: a transaction after an abort | 0.3 to 2.1 s | 0.3 to 0.7 s |

**Tests.** `TestAfterAnAbortSaramaIsSentToWhereItAddedItsPartitions` replaces `TestEveryNodeSendsSaramaToTheSameOneJustAfterAnAbort`, and also says which node.
`TestSaramaIsRefusedOnlyAPartitionsFirstBatchAfterAnAbort` replaces the marked `TestABatchAfterAnAbortIsTakenWithinSaramasDefaultRetries`. That sent one batch on four new connections and never asked who leads. Four late copies are the same bytes, so it could not pass beside K10's test.

**Cost.** A new action in `ChangeTxn`, and fields in messages 9. Nothing is added to the state. The coordinator is usually the leader, which does not evict that sarama connection for those 2 s.
Metadata for clients that give no known name now walks the transactional IDs too. Another such client of the same user and topic can be sent to the coordinator meanwhile, and may not reach it.

**Seen on the way.** In 1 of 6 kafkajs runs, before and after, the first transaction on a cluster that was seconds old failed with `NOT_COORDINATOR`. It was not traced.
