# K16: a transactional Produce is told too low an offset

**Current.** A transactional Produce is told no offset, except in a stream processor's changelog, where the commit keeps what was told or is aborted.

2027-01-09. Found by reading the manual and [the journal](../../decisions/kafka/transactions.md).

**How it showed.** Another writer's record took the offset that a staged batch had been told.

**Cause,** from reading. A batch gets its place at the commit, so the answer is a forecast.

**To try.** No fix has been built. It is never known before the commit, so the answer would always be -1. Streams makes its checkpoints from these offsets, and nobody has shown that it does without them. So the forecast stays.

**Test.** `TestATransactionalProduceIsToldItsTrueOffset`.

## 2027-01-10: no offset, or a promised one

An independent test had two librdkafka producers share a partition, and both were told offset 0. Apache Kafka told them 0 and 1.

| option | verdict |
| --- | --- |
| Give a batch its offsets when it is staged | Offsets would no longer rise with indexes, and an open transaction would hold up its partition. That is Kafka's design, which staging was chosen to avoid. |
| Tell every forecast, and abort a commit whose forecast is wrong | Two producers could not share a partition. |
| Answer -1 | Tried. **librdkafka reported none, 0, 1, 2 and 3 for a batch of five,** since it adds each record's place, as sarama does. One record to a batch hides that. |
| **A number that stays negative, and a promise where a library needs the offset** | Chosen. |

Java knows only -1, and gets that. All others get the forecast less 2^53, and librdkafka then reported no offset for any of the five. So sarama needs no aborts.
At first franz-go got -1 too, and the others a constant. franz-go's own `TestTxnEtl` then failed, since it requires that the offsets which it is told rise. Other programs may check that too, so the number now rises.

Kafka Streams and Quix write their changelogs' offsets into their checkpoints, and would otherwise restore from further back. A changelog's partition has one writer, so the forecast is told there and marked in the staged batch.
The leader refuses a commit in which any marked batch would fall elsewhere, and the transaction is aborted. The door knows a changelog by its library's naming. For Streams that must begin with the application's ID,
since an output topic that is merely called `orders-changelog` can have many writers.

For its other topics Streams discards the offset, but logs a warning for each record whose offset is negative. It is therefore told 2^62, which no record can have. A producer interceptor would see that number.

**When staged batches move to disk.** The check needs only the forecast and the count of each staged batch. With 10 GB it should keep one pair for each partition instead: where the first promised batch begins, and whether the later ones have followed on from it.

**Left.** The check is made when the commit is decided. A plain append to a changelog that falls between the pieces of a transaction of over 8 MiB would still move the later pieces. Quix's naming is from memory, and Quix was not run.

**Tests.** `TestOnlyAProcessorsOwnChangelogsArePromisedOffsets` and `TestATransactionCommitsOnlyAtTheOffsetsThatItWasPromised`. The simulator's counters are promised offsets, now and then in the partition that they share, and `promise-is-broken` is planted.
The tests of Streams, Connect, Flink, sarama and kafkajs passed, and Streams logged no warning about an offset.

[An independent test](../../reviews/transactions-under-test.md) has since run Quix 3.28, whose changelogs do have that name. `TestAnAppendAmongATransactionsPiecesMovesNoPromisedOffset` is marked, and shows what is left.

## 2027-01-10: no append among the pieces

From its decision until its last piece, a transaction reserves each stream in which it was promised offsets, and other appends there are put off as busy. That test is no longer marked.
A decided row no longer says which batches were promised, and rows also lie in files that have no version. So a leader that takes over midway reserves all of the transaction's streams, and no format changes.

Streams is still told 2^62 for its other topics. A negative number costs a warning for each record, and a promise would abort transactions that share an output partition, so there is no true number to give.
