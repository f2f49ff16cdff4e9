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

## What is left

The rules rest on three habits, and `TestAClientWithOtherHabitsIsNotSavedTwice` shows a double without each. It does so in the planner, and not with real clients.

- Only librdkafka puts renumbered records into other batches. To assume that of all was not tried: for librdkafka it failed most records of a producer that backdates, and the cure rests on the next habit.
- librdkafka hangs up on a request that it gives up, so it has heard what its connection acknowledged. The door cannot see `socket.max.fails`.
- A client waits for an answer before it produces. Otherwise its requests can wait in a connection that a frozen node has yet to accept, and are older than they look.
