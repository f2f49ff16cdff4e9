# K15: readers see part of a large transaction

2027-01-09. **Open.** Found by reading the manual and [the journal](../../decisions/kafka/transactions.md).

**How it showed.** A partition ended after one of a transaction's two records.

**Cause,** from reading. Such a commit is published in pieces, each a plain append.

**To try.** No fix has been built, and what follows is argument. A transaction whose part shows has been decided, and [there was room for the rest](t-kafka-5-and-6-large-transactions-on-full-disks.md).

| idea | doubt |
| --- | --- |
| Seal the pieces back to back, and commit none before the last | Every other append would wait for up to 256 MiB to be copied, against promise 5. |
| Give each partition a stable offset, as Kafka does | The fan-out sends a frame as it is applied, so the Kafka door would have to hold entries back and learn when to go on. Go and HTTP readers would still see pieces. This is the one to try. |

**Test.** `TestReadersSeeALargeTransactionWholeOrNotAtAll`.
