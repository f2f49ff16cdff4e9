# L1: a Kafka producer that started again lost acknowledged records

**How it showed.** A default franz-go producer was told to purge a topic, with or without the topic's deletion. Its next records
were acknowledged, and as many as it had sent before were not in the log.

**Cause.** The client starts again at number 0 with the same ID and epoch. Any lower number was answered
`DUPLICATE_SEQUENCE_NUMBER`, which clients show as success.

**Fix.** Only a batch that is among the last five, has the same digest and has not been deleted is a success (`state/producers.go`).
The row keeps a fingerprint of the epoch's first batch. Another batch 0 gets `UNKNOWN_PRODUCER_ID`, so the client raises its epoch
and loses nothing. Any other old number gets `UNKNOWN_SERVER_ERROR`, which clients report and do not retry.

Java answers that error by renumbering the batches behind it, which may be saved too. So the log records the answer
(`DoubtProducer`), and holds the next epoch's first batch to the rule of [W2](W2-forgotten-producers.md).

**What cannot be told apart.** A first batch with the same contents and times as the epoch's first is byte for byte a retry, and it
may come on any connection. To refuse it is to refuse every true retry of a first batch.
`TestAPurgedProducersExactCopyIsNotTakenForARetry` shows it. Up to version 7 of Produce the times do not count, since kafkajs dates each try anew.

**Tests.** `TestAProducerThatPurgesATopicLosesNothing` on real processes; `state/doubts_test.go`. The simulator's producers now purge,
and the planted bugs `lower-number-is-a-repeat` and `doubted-batch-saved` stand for the two halves.

**Cost.** A true retry that five later batches have overtaken now fails as unknown, where it used to succeed. A producer that purges
within its first five batches has one fail with `INVALID_RECORD`. One new command. A producer's row is charged 96 bytes and its
name, up from 48, so the default quota holds about 1.4 million pairs of producer and partition, down from 2.5 million.

**Review.** An independent review found two more, with real clients.

- *A loss.* franz-go sent three equal records, purged, and sent seven more. All ten were acknowledged and seven were saved, since times
  were never compared. From version 8 of Produce, which kafkajs does not speak, a number 0 with the same contents and other times
  now fails as unknown, and the client goes on under a new epoch (`TestAProducerThatPurgesEarlyLosesNothingInSilence`). It costs one flag
  in a forwarded append. Another client that redates its retries would have that of a first batch fail as unknown.
- *A double at the upgrade.* a6f969f was killed under a default Java producer, and this version took over its directory. The first
  retry was unchecked, and Java renumbered the rest. The old row has no times, so they passed for new, and 11 records were saved twice.
  Such a row now puts every renumbered batch in doubt (`TestBatchesInFlightAtAnUpgradeAreNotSavedTwice`). In the same run five
  batches then failed as unknown and none was doubled.
