# kafka-2: a deleted topic's records appeared in its successor

**How it showed.** In an independent test of the Kafka door, a transaction sent three records, their topic was deleted and created, and the commit put all three in the new one.

**Cause.** The commit asked only whether a topic of that name existed.

**Fix.** The deletion drops those batches, and marks their transactions (`endTopic`). A commit then fails, as the manual always said. The producer's sequence numbers stay, so a late copy of a batch is still refused.

| option | verdict |
| --- | --- |
| Abort at the deletion, as the report proposed | That raises the epoch. A producer that sees the topic go, aborts and carries on would be fenced. |
| Drop the batches and let the rest commit, as Kafka does | The producer would be told that all had committed, and its offsets would move past input whose output was never served. |
| **Drop them, and refuse only the commit** | Chosen. |

**Test.** `TestATransactionThatLostRecordsWithTheirTopicCanOnlyAbort` failed before.

**Cost.** One field in a transaction's row. A deletion looks through the open transactions.

**Not changed.** `DeleteStream` on a stream that nobody made a topic leaves staged records and offsets alone. It is meant for millions of streams, and any plain append may begin such a stream again.
