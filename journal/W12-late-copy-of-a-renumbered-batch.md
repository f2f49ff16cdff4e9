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

## Still open

The model also doubled a batch with a request that was older than the expiry of its producer's row (`TestARequestThatOutlastsItsProducersRowIsNotSavedTwice`), and now leaves that case out.
The batch was saved by a retry and forgotten, and then its old copy came. Its date usually gives it away. It does not if the copy follows a late batch
that the client had given up, and whose later date opens a new row.

The two are byte for byte what a live producer sends. To doubt every backdated batch behind a new row would stop that, but would fail a healthy producer of mixed dates again after each new epoch, so that was not built.
A fix must bound a request's age. One would be for the door to send the age of the log at which it took the request, and for the leader to refuse one that is older than a row can be. That has not been tried,
and would not cover bytes that waited unread in a frozen node's socket.
