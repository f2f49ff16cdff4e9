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

**Exact copies.** A new first batch can have the contents and times of the old. (Up to version 7 of Produce the times do not count, since kafkajs dates
each try anew.) Its bytes are then a retry's, but franz-go's habits often show that it had the first answer. It sends nothing behind number 0 until that is
answered, so a later batch in the row shows it. And it reads every answer unless it hangs up, so a copy on the connection that was told shows it
(`broker/openings.go`). Both now fail as unknown: `TestAnExactCopyIsNoRetryOnceItsProducerHasHadTheAnswer`, `TestExactCopiesOfSeveralBatchesAreNotTakenForRetries`.
Only a leader that is confirmed judges such a number 0, since another node may not have applied the later batch yet. That took two more flags in a forwarded append, and so version 7 of the messages. franz-go does not wait if another partition made it raise its epoch, so a
true retry of that one batch can fail as unknown. The door knows franz-go by the name in its ApiVersions, which an application can change. It reads that
before a login too, and in a version that it does not serve.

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

## What cannot be told apart

What is left is one saved batch, and its exact copy on another connection. Take two runs. In both, franz-go sends batch B as number 0 to node 1, which
saves it and writes the success to the socket. Nothing more comes on that connection. The client asks node 2 for metadata, and sends it B's bytes.

1. The client read the success. The application purged the topic, and produced the same record.
2. The path to node 1 failed before the client read it. This is the retry.

Every node has received the same bytes, and the timing is free in both. So the answer is the same. To save B doubles it in the second run, and to call it saved
loses a record in the first. To ask node 1 whether the connection is open does not help: it is in both runs if the path failed in silence, and in neither if the
path was reset, or the client closed it as idle. Nor does a probe: the client treats a batch as in doubt once it has written it, whichever run it is in.

The one answer that is true in both is "unknown", and that was tried: it takes removing `i > 0` from `judge`. The copy was then reported. But every franz-go
producer that misses the answer to its first batch then fails it, with all that is buffered behind it, and starts a new epoch with another first batch. Where commits outlast its timeout,
it misses every such answer. `TestAProducerStartsWhileEveryCommitOutlastsItsTimeout` had no success in a minute. An application that sends a failed record again also doubles it.
So that was undone: it broke idempotent retries for all who meet a fault, for the sake of one who purges after one batch and repeats it to the millisecond.
`TestAPurgedProducersExactCopyIsNotTakenForARetry` shows what is left.
