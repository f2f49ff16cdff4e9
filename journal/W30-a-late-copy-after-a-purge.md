# W30 and W31: a late copy fitted the row of a producer that had started again

**How it showed.** `tideline sim --kafka --seed 1720` failed at 4da1907: a new batch got `INVALID_RECORD`, because an old one had been saved a second time under its number.

**Cause.** The producer's last batch, number 9, had been acknowledged, and its row was forgotten. It then purged, and started the same epoch again at 0. A row would have made it
[raise its epoch](L1-producer-starts-again.md), but with none that was a first batch. When the new row had come to 9, a copy of the old batch arrived from a dead connection.
Only the batch that opens a row was [checked against what has been forgotten](W2-forgotten-producers.md), so this one was saved.

**Fix.** Each replica keeps the epoch, next number and latest time of the last 8,192 to 16,384 rows that it forgot (`state/tombstones.go`). A batch that the new row expects
is answered as unknown if the old row can have saved it: it has that epoch, a lower number, and no later date. Only the leader's planning reads this, so frames are applied as before.

**Tests.** `TestALateCopyIsNotSavedAfterItsForgottenProducerStartsAgain` fails without the fix, and so does the seed. `TestAForgottenProducerMayBackdateInANewEpoch` shows what it spares.

**Cost.** About 2 MB of memory with names of ordinary length. A forgotten producer that purges, and then dates a batch no later than its old ones, can have that fail as unknown. It goes on under a new epoch. No format changes.

## What is left

Tombstones are in no snapshot. So the copy is still saved if the leader has since loaded its state from one, or has forgotten over 8,192 more rows (W31,
`TestALateCopyIsNotSavedByALeaderThatRestartedSinceItsProducerWasForgotten`). To store them would change the state's format, and any bound on them leaves the second case.

What lasts is the latest date in all of a user's forgotten batches. To hold every batch to that would fail the late events of any long-lived producer, which never purged.
A narrower form of that rule was [tried on real clients, and undone](W12-late-copy-of-a-renumbered-batch.md#what-is-left).
