# W12: a batch was saved under two epochs

2027-01-05

**How it showed.** `tideline sim --kafka` found a batch in the log twice under seeds 1318, 1407 and 2221, at 9a187f4.

**Cause.** A producer that starts again at number 0 is refused, so that it raises its epoch and sends the batch again
([L1](L1-producer-starts-again.md)). That refusal rests on the producer's row. If the row expired just then, a late copy of the refused batch, from a dead
connection, passed for a first batch and was saved. The renumbered one was then saved too.

An independent review of a first, narrower fix found another way, which needs no expiry. Batch n never arrives, and n+1 is refused as a gap. The client gives up on n, and sends n+1 again
as number 0 of a new epoch. If late copies of both come first, n+1 is saved under both epochs.

**Fix.** A number 0 of a new epoch is answered as unknown if its contents are in the producer's window, and it is dated no later than what is saved
(`mayFollowItsCopy` in state/producers.go). In the other order there was no fault, since the late copy's epoch is stale.

**Tests.** `TestALateCopyOfABatchThatWasRenumberedIsNotSavedBesideIt` and `TestALateCopyOfARenumberedBatchIsNotSavedBehindAnother`, which both fail without the fix. The three seeds are among those that
`make sweep` runs. The second case is shown in the planner only: the simulator's producer never gives up on a timeout.

**Cost.** In that race the client fails one batch, which is in the log. A producer that repeats the same contents under the same timestamps can fail up to five after it raises its epoch. No format changes.

## The second review

An independent review attacked the rule by reading, and with a random model: `TestARenumberingProducerIsNeitherDoubledNorMisledNorStuck` drives real doors and a planner. Its producer gives up on batches, renumbers
whenever it likes, repeats contents, backdates, and moves between connections. Its requests time out or come late, its row expires, and the leader restarts from a snapshot. It does not purge or rebatch.
Without the rule 1 seed in 13 doubles a batch. With it none was acknowledged without being saved, and no remembered producer of equal batches failed more than five. But there were three more ways to be doubled.

- **Five failures vouched for ever.** The sixth batch was saved and timed out. Its retry under a new epoch passed on the same count, as it could on a connection that the client had left and come back to. The model found this.
  Now the log believes a count only if it has saved nothing under an epoch later than that of the first failure (`Persistence.DoubtedSince`), and the door then counts anew. The door also starts again after a timeout,
  and after five minutes of silence, in which a batch can have been saved elsewhere and forgotten. And the log believes no count for
  more than five minutes of its own age, lest the request itself be that late (`Persistence.DoubtedAt`).
  `TestFailuresVouchForNothingThatWasSavedSince`, `TestFiveFailuresDoNotVouchForEver`, `TestFailuresVouchForNoRequestThatComesMinutesLater`.
- **A row from a6f969f has no digests,** so a batch that was renumbered across the upgrade matched none. Such a row now doubts every new epoch. `TestABatchThatIsRenumberedAcrossAnUpgradeIsNotSavedTwice`.
- **Another batch with the same records** has another digest. librdkafka times out single records, so what is left of a batch can come again with others. Its new epochs are now judged by the time of their first record alone
  (`Persistence.Rebatches`, `TestWhatIsLeftOfABatchIsNotSavedAgainInAnother`). This is shown in the planner, and not with the real client. Another client that rebatches is not covered.

Each of these tests fails without its fix, and the model now passes 60,000 seeds.

**Cost.** Three fields in version 7 of the messages. Up to five batches fail as unknown when a producer from before the upgrade first raises its epoch, or when librdkafka does with records that are dated no later than its saved ones.
A forgotten producer that backdates must have its five failures without a timeout or a long pause.

## A request that outlasts the row

The model also doubled a batch with a request that was older than the expiry of its producer's row. The batch was saved under a new epoch and forgotten, and then its old copy came.
Its date usually gives it away. It does not if the copy follows a late batch that the client had given up, and whose later date opens a new row.

The two are byte for byte what a live producer sends, so a fix must bound a request's age. The time at which the door read it would miss bytes that waited in a frozen node's socket. But no request is older than its
connection, since a client waits for the answer to `ApiVersions`. So the door's replica marks each batch with the log's age when the connection began (`Persistence.ConnectedAt`). If that is long enough ago for a row to have expired, the batch
opens no row for a producer that may be forgotten. The door hangs up, and a live client sends it again. A client that has been seen to keep its numbers has renumbered nothing, and a count of five failures has its own date, so those two pass.
That count now also lapses by the log's clock, which does not stop with a frozen machine's.

`TestARequestThatOutlastsItsProducersRowIsNotSavedTwice` and `TestOnlyANewConnectionBeginsAForgottenProducerAnew` fail without the fix. The model still leaves the case out, since its log ages too little.
With minutes cut short and the case let in, it doubled a batch at seed 9,399 without the fix, and passed 30,000 seeds with it.
With the idle time cut to 3 s, Java and librdkafka with their defaults were hung up on, and saved each record once within half a second.

**Cost.** A producer that is older than a forgotten one reconnects when it first writes to a partition, or comes back to one, at most once in four minutes at each node. One more field in version 7 of the messages.

## The third review

The rule for librdkafka had made a new outage. That client raises its epoch in every partition when a batch fails in one. The next batch of each was doubted if it began no later than the last saved, and each such failure raised the epoch again.
A real producer on 16 partitions was given one record that was too large. With its own timestamps 46 more records failed in one run, and none in another. With timestamps in the past most records failed from then on: 74,632 in the ten seconds that were left.

Now the door says how far its connection has acknowledged the stream (`Persistence.HeardUntil`, `kafka/broker/receipts.go`). If that is all that is saved, the client has nothing to send again, and its new epoch is believed.
In one run of each of the two, only the large record then failed.
`TestLibrdkafkaRaisesItsEpochWithoutFailingWhatItKnowsToBeNew` fails without the fix. It costs a field in version 7 of the messages, and about 100 bytes for each partition of such a connection.

## The fourth review

An independent review found a loop. A connection was dated by its own node's state, and a node that is behind keeps its producers. Once a follower with a hung disk was five minutes behind,
every new connection to it looked old, so it hung up on a forgotten producer each time. Now the refusal carries the leader's age, and the node dates later connections no earlier than that, which is
still no later than the truth. `TestANodeThatIsBehindHangsUpOnAForgottenProducerOnlyOnce` fails without the fix. No format changes.

A hang-up does not reorder: the batches behind the refused one have numbers other than 0, so they are refused too. It does end librdkafka's receipts for its other partitions, whose first batches
of a new epoch are then judged by their times again. That is by reading.

## Clients with other habits

The rules rested on three habits of the stock clients. `TestAClientWithOtherHabitsIsNotSavedTwice` showed a double without each. It now drives a real door and replica, and each of its cases fails without its fix.

- **Only librdkafka was taken to rebatch.** Now every client is, unless it names itself as Java or franz-go.
- **An acknowledgement was taken to be heard.** A client can give up on a request and keep its connection. So a receipt now holds fingerprints of the records in the last five batches, and vouches only for a batch that has none of them
  (`kafka/broker/receipts.go`). It samples 32 of each, evenly and with the last. Records are sent again in order, so a batch that begins among them meets a sample unless it is shorter than the stride, and such a one is doubted.
  The five must be consecutive, or begin the epoch, since an earlier one may be in doubt from another connection.
- **A request was taken to be no older than its connection.** It can be, if the client does not wait for an answer and a frozen node has yet to accept it. Unless the client is Java, librdkafka or franz-go, its batches are now undated at first.
  If the log refuses one for that, the door holds the answer until the connection has been silent for 250 ms, so that all which was waiting has been read. What comes after that is dated as before (`kafka/broker/backlog.go`).
  An old request that is held up on its way until just after such a silence would still pass. Produce has nothing that a client must echo, so silence is the only evidence.

The random model now runs with a client that names itself as Java, and with one that has no name. The simulator's producer names itself as Java, whose rules it follows, and its runs are unchanged.

**Cost.** For a client other than Java and franz-go, the door walks each saved batch once more, and so expands a compressed one twice. It keeps up to 2.1 KB for each partition of the connection. Such a client can fail five batches in a partition
when it raises its epoch, if their first records are dated no later than its saved ones and no receipt clears them. One that is not librdkafka either waits 250 ms and retries once, or three times if its connection is old, when it begins anew after it may have been forgotten. No format changes.

### Review

An independent review found three faults in that fix. Each has a test that fails without its cure.

- **sarama was stuck.** The silence was half a second, which is also the timeout that docs/kafka.md advises for it. A real sarama with 490 ms, as if its link took 10 ms, was forgotten with the idle time cut short.
  It then timed out on every try of every send, since each new connection held the answer again. The silence is now 250 ms, and it went on within 0.9 s (`TestAForgottenProducerIsAnsweredWithinItsTimeout`).
- **A new double.** Once a connection had two equal records, its receipts cleared every batch, even one with the digest and date of a saved one. ae7ce19 refused that, but for librdkafka, and now it is refused again
  (`TestAnotherClientsRenumberedBatchIsNotSavedTwiceThoughItHasEqualRecords`).
- **librdkafka could fail for good.** Equal records were noticed only within an epoch. With one in each, as when other partitions keep failing, 16 of 20 failed. They are now noticed across epochs
  (`TestAProducerOfEqualRecordsIsBelievedThoughEachEpochHasOne`).

It found an older one too (W16). With security, `ApiVersions` is answered during the login, and the replica heard of a connection only with the next request. That can be a produce, which then dated itself however late it came.
The door now greets the replica as soon as the login ends (`TestAConnectionIsDatedAtItsLoginAndNotByItsFirstRequest`, which fails without that). The double itself was found by reading.
A node that freezes between the two, and catches up before its replica takes in the greeting, still dated the connection too late. So the client's answer [now waits for the date](W16-dated-by-its-first-request.md).

No format number is owed. Receipts live in one connection, and `Undated` goes no further than the door's own replica. Both change only what a leader is told, in values that ae7ce19 reads, and never how a frame is applied.
A client that takes another's name misleads only the answers to its own batches.

## A batch that is dated anew

A renumbered batch with a later date passed for new. By its source, sarama 1.43 can send one: after a broken connection it builds the batch again, with the present time and epoch and its old number. sarama 1.62 resends the batch as it was.

**Fix.** Unless the client is Java, librdkafka or franz-go, the door says that the date may be new (`wire.MayRedate`). The log then answers "unknown" if the contents are those of a batch in the window, whatever the date.
No receipt clears a batch that has the contents with which one of the last five ended, unless the connection has saved two that ended alike. `TestABatchThatIsRenumberedAndRedatedIsNotSavedTwice` fails without the fix.

**Cost.** Such a producer of equal batches fails five in each partition if it raises its epoch soon after it connects. A real sarama wrote to 16 partitions, and was given a record that was too large just after all nodes had been restarted.
With equal values 80 of 713 sends failed, in 4 s. With different values none did. One that writes too seldom to fail five times on a connection fails until it is forgotten (W15, `TestAProducerOfEqualBatchesThatSeldomWritesCanRaiseItsEpoch`).
`MayRedate` is a new bit in an old field. A leader of ae7ce19 takes such a value for no receipt, and goes by the date as before.

**Review (W17).** A second independent review found that this fix missed the commonest case. The door said `MayRedate` only when it had no receipt. But a connection that has acknowledged earlier batches has one,
which knows nothing of a batch that timed out there, or that was saved through another node. The log saw that the receipt fell short, went by the date, and saved the batch twice.
The door now says both, and the log believes no date for contents in the window unless the receipt reaches the last batch. `TestARedatedBatchIsNotSavedTwiceAfterTheNodeSaidThatItTimedOut` and
`TestARedatedBatchIsNotSavedTwiceOnAConnectionWithAnOlderReceipt` fail without that. Under a leader of ae7ce19 such a client's receipts now count for nothing, so a first batch that is dated no later than a saved one fails as unknown.

It found no safe way to shorten W15. Time proves nothing, since a client that was cut off retries after any time. Nor does the epoch, which failures in other partitions raise.
And failures on different connections do not show that the client heard any of them. Each would turn an outage that a new producer ends into a silent double.

## Records that are dated anew in other batches

The log has no digest of a single record, so a redated retry passed for new if it was part of a saved batch, or one with others added. A real sarama 1.43 showed it. Twenty goroutines sent different values to 16 partitions for 18 s.
One read in 25 broke the connection, and a record that was too large raised the epoch about twice a second. Two producers had 27 and 50 of about 10,000 records saved twice. sarama 1.62 had none.

**Fix.** Where the log would have believed the date, it now answers "unknown" and says where the producer's last batch ends (`askToReadBack`). The door reads the five batches of the window from its own replica, and compares the contents of
their records with the new batch's first (`kafka/broker/readback.go`). If that is not among them it submits the batch again with a receipt up to that end, which falls short if another has been saved meanwhile.
The read names no offset, only the user's own producer, so the right to append is enough (`wire.ReadBack`). A receipt now has the contents of all its samples, and not only of each batch's last record.

That left 8 and 10 doubles in the trial, which had two other causes: [W18](W18-a-rebuilt-batch-under-its-number.md) and [W19](W19-a-retry-behind-newer-records.md). With all three fixes eight producers had none among about 86,000 records.
None was lost, and no send failed once the faults had ended.

**Tests.** `TestARedatedRecordIsNotSavedTwiceInAnotherBatch`, `TestALateCopyThatIsSavedDuringAComparisonIsComparedToo`, `TestEveryReplicaAndRelayTellsARedatedRecordFromANewOne` and `TestAProducerThatMayOnlyAppendRaisesItsEpoch`
fail without the fix. `TestAProducerOfDifferentRecordsThatSeldomWritesRaisesItsEpochWithoutFailing` shows what it spares.

**Cost.** A second trip to the leader and up to five reads, one batch at a time on each connection. A connection whose producer has raised its epoch leaves the shared poller, since those batches may have to be expanded. Receipts take up to 3.4 KB for each partition.
A new batch that begins with a value of the last five fails as unknown, which widens W15 from equal batches to those. Each such failure raises the epoch everywhere, so the door stops comparing in a partition after five runs of them
(`TestAProducerWhoseBatchesBeginAlikeComesToBeBelieved`). A real sarama 1.62 that drew its values from 3, or from 100, and raised its epoch after some 2,000 sends, failed only the record that was too large.

No format changes. `ReadBack` is never encoded, and the refusal's offset is an old field. A door of e42393b does not read back, so under a newer leader such a producer fails five batches in each partition where it has no receipt, until that node is upgraded.
Under an older leader the double remains.

**Review.** An independent review found two needless outages, [W42](W42-no-try-left-to-compare.md) and [H43](../recovery/H43-a-comparison-that-cannot-read.md), and no way to read or probe another user's records.
It found two more doubles, which are [below](#the-limits-of-comparing).

It also ran the trial for 10 s on three replicas, some of e42393b, with the faults in the first half. Nothing was lost, and no send failed in the last 2 s:

| Door | Leader | Doubled by sarama 1.43 | Failed as unknown by sarama 1.62 |
|---|---|---|---|
| old | old | 16 | 4 |
| new | old | 7 | 4 |
| old | new | 0 | 1,331 of 5,688 |
| new | new | 0 | 0 |

Without broken connections sarama 1.62 had no such failure in any of them.
In nine more runs each, sarama 1.43 doubled 9 to 34 records on e42393b and none with the fixes. Its sends went on failing for up to 0.8 s after the faults on e42393b,
and for up to 2.1 s with the fixes. In one further run that was over 3 s.

## The limits of comparing

Only a batch's first record was compared, so a retry behind a new record passed. And after five failures the next batch was believed, though one saved batch can come back in more pieces than that.
Both were shown with a real door and replica. No real client has been seen to do either.

**Fix.** Every record of the new batch is compared (`TestARedatedRecordIsNotSavedTwiceBehindANewOneInItsBatch`). The batch after five failures is compared too, unless the producer has shown equal records.
Pieces come in order, so it fails if it matches further on in the log than any batch before it (`TestABatchThatComesBackInManyPiecesIsNotSavedTwice`). That cannot go on for longer than the saved records last.
Otherwise it is left to the log's judgement of the five failures, as before (`TestAComparisonYieldsOnlyToFailuresThatTheLogBelieves`). The first two tests fail without the fix, and the third if the door gives a receipt there.

**The attempt that failed.** A door stops comparing in a partition after five runs of matches. That was lifted until some record had failed twice, which closed the double. A real sarama 1.62 wrote to 16 partitions, and raised its epoch once:

| Failed records | Before | Every record compared | And the limits lifted |
|---|---|---|---|
| all values different, of 5,760 | 0 | 0 | 0 |
| drawn from 100 values, of 3,200 | 0 | 0 | 0 |
| one constant record late in each batch, of 7,040 | 0 | 800, then none | 800, then none |
| each value sent twice, first in its batch, of 6,400 | 160, then none | 160, then none | 3,200, to the end |
| the same, second in its batch | 0 | 160, then none | 3,200, to the end |

So that limit stays. A producer that sends each value twice has the very bytes of one that gives up on every other answer and redates the record, and no number of failures tells them apart.
A retry is still doubled after five runs of matches on its connection (`TestARedatedRecordIsNotSavedTwiceThoughItIsNotCompared`). It is also doubled after five failures in a row if two of those were equal,
if it comes out of its order, or if its first copy [cannot be read](W43-unread-batches-vouched-for-a-retry.md) then.

**Cost.** W15 widens from batches that begin with a saved value to those that hold one. A comparison keeps 8 bytes for each different record of the new batch. No format changes.
The rule for pieces was measured with a real door and replica, but not with a real client. A producer that saved 500 values at once, raised its epoch and went round them one by one failed 516 sends, where it had failed 21.
With 150 random producers that drew from 1 to 1,000 values and often raised their epochs, 2,211 of 30,000 batches failed for 2,105 before, and at most 10 in a row for 5.

**Review.** A third independent review found no regression, and changed no code. Each new test fails with its part of the fix undone.
It ran 72 producers that repeat values against a real door and replica, here and on e42393b. None failed more than 10 batches in a row.
By reading, a comparison keeps less than the 10 MiB to which its batch may expand, and a connection makes one at a time.
The double after five failures in a row had lost its test, and has `TestARetryBehindFiveFailedBatchesIsNotSavedTwice` now. e42393b saves that retry twice too.
Both do so even if it keeps its date, so the README no longer advises setting timestamps.

## An exact copy behind five failures

2027-01-09. Five failures vouched even for a batch that equalled a saved one, times and all.

**Fix.** They vouch for such a copy only once it, or a copy of a later batch, has failed on that connection (`furthestCopy` in kafka/quirks/receipts.go). A match that would yield no longer ends the comparison, since the original may be older.
`TestARetryBehindFiveFailedBatchesIsNotSavedTwice` fails without the fix. To refuse every exact copy was the first idea. By reading, it would stop for ever a producer that goes round five batches with fixed times.

**Cost.** Such a producer can fail five more batches for each saved one that it had yet to repeat. No format changes. The trials with a real sarama above were not run again.

**Still open.** A retry that is dated anew is doubled behind five failures (`TestARedatedRetryBehindFiveFailedBatchesIsNotSavedTwice`) or after five runs of matches. No digest helps, since those are the bytes of the last three producers in the table.
Nothing changed for a first copy that cannot be read, or for a user who may only append.

## The rules in full

A batch that may be a retry gets `UNKNOWN_SERVER_ERROR`, until five different ones have on one connection, with no timeout and no pause of five minutes among them.

Any client but Java and franz-go may put renumbered records into other batches, as librdkafka does. So its first batch of a new epoch gets that error whenever its first record is dated no later than what it has saved,
unless the same connection has acknowledged the last five batches that are saved there, or all of that epoch, and the new one has none of their records. The node compares up to 32 records of each,
so it cannot clear a batch that is under a 32nd of the length of one of them. Once it has seen two records that are equal, times and all, it compares only whole batches on that connection, and for librdkafka nothing.
It then relies on the client's hanging up on a request that it gives up, as librdkafka does with the default `socket.max.fails=1`.

Any client but those three may also date a renumbered batch anew. So it gets that error under any date if it has the contents of one of the last five, unless the connection has
acknowledged those, and two batches that end with the same contents. Otherwise the node reads those five back, and gives the error if they hold any of the batch's records under any date.

sarama 1.43 can also send a retry behind newer records. So each of the first five batches of a later epoch is compared in that way with the producer's earlier epochs, as far as ten more batches of the partition
and a minute back. That further step needs the right to read the topic, and is left out once the connection has shown equal records. Nothing is compared with what retention has deleted, or in a partition where comparisons
have failed batches five times on the connection, with successes between. A node that is behind or busy answers `NOT_ENOUGH_REPLICAS`. If the batches cannot be read, as from an archive that is down,
the new one fails as unknown, and that counts toward the five failures. The batch after those is still compared, unless the connection has shown equal records or two of the five were equal.
It fails too, and the count begins again, if it repeats a record that lies further on than any matched before, as the next piece of a saved batch would, or is an exact copy of a batch further on than any copied before. What cannot be read no longer stops it.

## What is left

Three kinds of client send, in doubt, exactly what another sends as new. In each pair of runs below every node receives the same bytes at the same times.

- **Equal records** (`TestOneOfEqualRecordsThatIsRenumberedIsNotSavedTwice`). A producer sends record R twice with one timestamp. Both are saved and acknowledged, and R comes on the same connection as number 0 of a new epoch.
  In one run the client read both answers, and this is a third R. In the other it gave up on the second, kept the connection, and has renumbered it. To save it is right in the first run and a double in the second.
- **New dates** (`TestARedatedRecordIsNotSavedTwiceThoughItsProducerIsForgotten`, `TestARetryThatManyBatchesHaveOvertakenIsNotSavedTwice`). R is saved, and the connection breaks after the answer is written. R comes with a later date in a new epoch,
  after its producer is forgotten, after retention has deleted it, or behind many newer batches. In one run the client read the answer, and its application has sent R again. In the other it did not, and has dated its retry anew.
- **A late request** (`TestAnOldRequestThatComesAfterASilenceIsNotSavedTwice`). A new connection brings number 0 of a forgotten producer, then after a silence number 0 again, and then number 1 with an earlier date. In one run the client is live
  and its dates go back. In the other it sent all that long ago without reading anything, and number 1 has since been saved under another epoch. A longer silence only needs a longer delay, and the same goes for any count of failures,
  since no answer holds anything that a later Produce must repeat. A client that waits for the end of its login is safe, since [the connection is dated before that](W16-dated-by-its-first-request.md).

"Unknown" is true in both runs, and that was tried for the first pair: it takes removing `repeats` from the receipts. A real librdkafka with its defaults wrote to 16 partitions for 6 s, and was given one record that was too large after 2 s.
With different records only that one failed. With equal records and timestamps 28,418 of 51,921 failed, and they were still failing at the end, since each failure raises the epoch in every partition. So that was undone for a connection
that has repeated a record, and again only the large one failed. It stopped a stock client for the sake of one with another setting.

For the second pair "unknown" can be kept to records that were sent before only while the node can find those. Once the producer is forgotten nothing says where its batches are, or that it had any, and a search cannot find what retention has deleted.
A fingerprint of every record for all time would be a log without retention. So "unknown" means believing no date from such a client, and that was tried twice. For every new epoch, 80 of the 722 sends of the sarama above failed though all values were different.
For forgotten producers alone, with the idle time cut to 4 s, sarama 1.43 and 1.62 each failed 82 of about 250 sends to 16 partitions after a pause, where they fail 2. The count of five lapses in five minutes, so one that writes less often would never
have another record saved, whatever it sent, and those are the producers that are forgotten. Both were undone. A retry that has been overtaken can be any distance behind, so each bound on the comparison leaves a case, and with none a producer could never repeat a value.

For the third pair "unknown" means that a batch fails if it is dated no later than what was forgotten, is among the four behind a number 0 with a later date, and comes from a client that may not wait. That was built, and stopped the double in the test.
It was tried with the idle time cut to 4 s, on real clients that dated half of their records an hour back after they had been forgotten:

| Failed sends | As it is | With the rule | With the rule lifted after five failures on a connection |
|---|---|---|---|
| aiokafka, of 60 | 5 | 51 | 19 |
| kafkajs, of 60 | 1 | 4 | 4 |
| sarama 1.43 and 1.62, of about 240 | 2 | 11 | 7 |

aiokafka neither raises its epoch nor takes a number back, so after one such failure all its batches were gaps. In both forms it went on only when its row expired, which ordinarily takes a day. To let it skip the number would
change how a frame is applied, and would let a batch overtake a refused one. And the form with a limit still doubled a record, behind five that the client had given up. The rule stopped a stock client to protect one that sends
again on the same connection without reading anything, which none of those that were tried does. So it was undone.
