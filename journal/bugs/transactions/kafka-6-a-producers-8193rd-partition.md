# kafka-6: a transactional producer died at the 8,193rd partition of its life

**How it showed.** In an independent test of the Kafka door, a librdkafka producer committed to 1,000 new partitions at a time. The ninth transaction got `INVALID_REQUEST`, and its abort a fatal error.

**Cause.** A producer with one epoch for many transactions keeps a sequence number for each partition, which stops late retries. Those were in the same list as the open
transaction's partitions. Each batch copies that list, so it had a limit.

| option | verdict |
| --- | --- |
| Drop a deleted topic's numbers | A late retry could then join a transaction in the topic's successor, and 8,193 live partitions would still fail. |
| Only lift the limit | Each batch would copy up to 262,144 pointers on every replica, and more with deleted topics. |
| **Keep the others in a chunked set** | Chosen. It is the set that holds a group's offsets, so a change copies one chunk and the list of chunks. |

**Fix.** The limit is for one transaction, and is now stated. The user's quota bounds the rest (`restingStreams`). The row's encoding and its charge are as they were.

**Tests.** `TestOnlyOneTransactionsPartitionsAreLimited`. The first case commits all twelve rounds.

**Cost.** No change of format. Speed was not measured.
