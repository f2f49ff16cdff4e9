# member-4: replacing a member hung librdkafka's transactional producers

2027-01-09. **Fixed.** An independent test of transactions across changes of members found it.

**How it showed.** After a plain `member replace`, `send_offsets_to_transaction` did not return, whatever its timeout. It was watched for 80 s.

| six producers, each with a transaction every 3 s | hung |
| --- | --- |
| a replica is replaced | 1, and 3 |
| the same, with `metadata.recovery.strategy=none` | 1 |
| it is killed, and not replaced | 0 |
| it is replaced, with the fix | 0 in each of four runs |

**Cause.** librdkafka remembers a group's coordinator for 15 s, and looks for another only when a connection to it fails. It makes none to a broker that metadata no longer lists.
So a dead replica already stayed listed to it for 20 s. A removed one was dropped at once.
The first guess was [b-kafka-4](b-kafka-4-librdkafka-after-a-full-restart.md), which no server can prevent. That one's cure does not help here.

**Fix.** Each node notes when it sees a member leave, and lists that ID to librdkafka for 20 s, at port 0 of the leader's host. The connection fails, and the client asks again.

**Not chosen,** by reasoning alone. The replica's own address would send new logins to a host that may have been removed because it was stolen. A live broker's address would have tools list that broker's groups twice.

**Cost.** For 20 s, librdkafka's tools see a broker that they cannot reach, as they do after a death. `Catalog` gains a field. A node that restarts in those 20 s may not list it.

**Test.** `TestARemovedReplicaStaysListedToLibrdkafkaButNotAtItsAddress`.
