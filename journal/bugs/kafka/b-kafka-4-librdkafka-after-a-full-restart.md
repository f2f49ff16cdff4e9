# b-kafka-4: librdkafka's transactional producer hangs after every node has restarted

**Open, with no test.** An independent test of the Kafka door found it, with confluent-kafka 2.16.1. 59dc9c7f shows it too.

A producer commits a transaction with offsets, and all three nodes are killed and started. Its next `send_offsets_to_transaction` never returns, whatever its timeout. Four were watched for ten minutes.
An upgrade also stops every node.

**Cause.** With every broker down, the client bootstraps again, and retires its handles for them. Its debug log shows that it then tries to reach the group's coordinator through a retired handle. No TxnOffsetCommit is sent, so the server has nothing to answer.

| case | hung |
| --- | --- |
| every node restarts | 7 of 8 |
| the same, on 59dc9c7f | 2 of 2 |
| the same, with `metadata.recovery.strategy=none` | 0 of 4 |
| each node restarts in turn | 0 of 5 |
| Apache Kafka 4.4.0, whose one broker is killed and started | 3 of 3 |
| the same, with `metadata.recovery.strategy=none` | 0 of 3 |
| the same, with no restart | 0 of 3 |

The first guess, that a restarted node had left a broker out of its metadata, was wrong.

Apache Kafka shows the same hang with the same cure, so the fault is the client's. Those runs were ended after 35 s, with a timeout of 25 s, and had no debug log. Several Kafka brokers were not tried.
