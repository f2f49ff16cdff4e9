# K10c: the refusals after an abort failed sound producers

An independent test of [K10's fix](K10-a-batch-that-was-given-up.md) had stock producers abort every other of eight transactions, with no fault. On 59dc9c7f none failed.

| producer | what failed | before | now |
| --- | --- | --- | --- |
| kafkajs, sending 18 MB at once | a send, with `INVALID_RECORD` | 2 of 4 | 0 of 8 |
| sarama, 3 nodes, 64 partitions | the commit, with `COORDINATOR_LOAD_IN_PROGRESS` | 5 of 30 | 0 of 60 |
| sarama, 5 nodes, 7 partitions | a send, mostly with `NOT_ENOUGH_REPLICAS` | 10 of 40 | 0 of 80 |

**A long produce passed for its own retry.** Over 16 MiB it comes in pieces, each with its own time, so the later ones came after the first one's refusal, and were staged.
kafkajs then sent other records under their numbers. A late request could also join the next transaction in that way. It now counts from its first piece: `TestALateLongProduceIsNotTakenForItsOwnRetry`.

**A connection kept only its first 32 refusals.** sarama took those batches to other nodes, so no later retry was known there for 30 s. It now keeps the first 128 and the last 128:
`TestARetryIsKnownAfterManyRefusalsThatWereNotRepeated`. The last alone would not do for a client that repeats many in turn. That costs up to 6 KB for each ID on a connection.

**Each of sarama's tries went to another node.** Its log shows that it asks a random node for metadata when a refusal turns back queued messages. Each node [named itself](../kafka/H8-sarama-sent-back.md),
so each try could be a connection's first, and by default there are four. Now, for the first 2 s of the transaction that follows an abort, every node names the same one for that transaction's topics:
`TestEveryNodeSendsSaramaToTheSameOneJustAfterAnAbort`. The rule that refuses batches is unchanged.

| when every node names the same one | producers that failed | verdict |
| --- | --- | --- |
| never | 9 of 40 | |
| while the row's last outcome is an abort | 8 of 40 | A wrong guess: the next transaction clears the outcome as it opens. |
| while an added partition has no batch, in an epoch with an abort | 5 of 80 | It stops too soon. |
| for 2 s of every transaction in such an epoch | 0 of 80 | A busy producer would undo H8 for its topics until it restarted. |
| **for 2 s of the first transaction after an abort** | 0 of 80; with 64 partitions 0 of 30; with no aborts 0 of 20 | Chosen. |

| idea, not built | why not, by sarama's source |
| --- | --- |
| Exempt sarama, which raises its epoch after a failed batch | It does not if the batch fails during the abort, so K10 would be back. |
| Count a batch that follows the answer to a Metadata on its connection | When a Metadata times out, a waiting Produce can be written before the connection is closed. A stalled connection can hold both, so K10 would be back. |

**Cost.** A flag in the catalog and one in its request. Nothing is stored. Each of sarama's requests for metadata walks the transactional IDs in memory, which was not timed.
Producers that abort gather on one follower or relay until they next ask. For those 2 s, a sarama client of the same user and topic can be sent back to a node that it cannot reach. That was not staged.

That choice of node, and its 2 s, [have been replaced](../kafka/b-final-2-sarama-sent-to-an-unreachable-node.md). sarama no longer needs more retries.

## Still open

kafkajs gives a failed batch's numbers again, so each of its connections must still show once that it has outlived the abort. Its first send can cost one retry, of about 0.3 s.
If it moves later in that epoch, it is refused once at each new node, and it has five retries. That is from reading. To steer it for the whole epoch would keep its topics' consumers on the leader too.
