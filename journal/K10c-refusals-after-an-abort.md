# K10c: the refusals after an abort failed sound producers

An independent test of [K10's fix](K10-a-batch-that-was-given-up.md) had stock producers abort every other of eight transactions, with no fault. On 59dc9c7f none failed.

| producer | what failed | before | now |
| --- | --- | --- | --- |
| kafkajs, sending 18 MB at once | a send, with `INVALID_RECORD` | 2 of 4 | 0 of 8 |
| sarama, 3 nodes, 64 partitions | the commit, with `COORDINATOR_LOAD_IN_PROGRESS` | 5 of 30 | 0 of 60 |
| sarama, 5 nodes, 7 partitions | a send, mostly with `NOT_ENOUGH_REPLICAS` | 10 of 40 | 8 of 40 |

**A long produce passed for its own retry.** Over 16 MiB it comes in pieces, each with its own time, so the later ones came after the first one's refusal, and were staged.
kafkajs then sent other records under their numbers. A late request could also join the next transaction in that way. It now counts from its first piece: `TestALateLongProduceIsNotTakenForItsOwnRetry`.

**A connection kept only its first 32 refusals.** sarama took those batches to other nodes, so no later retry was known there for 30 s. It now keeps the first 128 and the last 128:
`TestARetryIsKnownAfterManyRefusalsThatWereNotRepeated`. The last alone would not do for a client that repeats many in turn. That costs up to 6 KB for each ID on a connection.

## Still open

By its source, sarama asks a random node for metadata when a refusal turns back queued messages. Each node [names itself](H8-sarama-sent-back.md), so each try can be a connection's first, and by default there are four.
The send then fails, and nothing of its transaction is committed. With a `Producer.Retry.Max` of 20, none of 40 failed. `TestABatchAfterAnAbortIsTakenWithinSaramasDefaultRetries` plays the worst case by hand.

| idea, not tried | doubt |
| --- | --- |
| Exempt sarama, which raises its epoch after a failed batch | It does not if the batch fails during the abort, so K10 would be back. |
| Count a batch that follows the answer to a Metadata on its connection | That answer must be ordered against the abort, and the client must have only one request in flight. This is the one to try. |
