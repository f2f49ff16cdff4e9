# W30: a late copy fitted the row of a producer that had started again

**How it showed.** `tideline sim --kafka --seed 1720` failed at 4da1907: a new batch got `INVALID_RECORD`, because an old one had been saved a second time under its number.

**Cause.** The producer's last batch, number 9, had been acknowledged, and its row was forgotten. It then purged, and started the same epoch again at 0. A row would have made it
[raise its epoch](L1-producer-starts-again.md), but with none that was a first batch. When the new row had come to 9, a copy of the old batch arrived from a dead connection.
Only the batch that opens a row was [checked against what has been forgotten](W2-forgotten-producers.md), so this one was saved.

**Fix.** Each replica keeps the epoch, next number and latest time of the last 8,192 to 16,384 rows that it forgot (`state/tombstones.go`). A batch that the new row expects
is answered as unknown if the old row can have saved it: it has that epoch, a lower number, and no later date. Only the leader's planning reads this, so frames are applied as before.

**Tests.** `TestALateCopyIsNotSavedAfterItsForgottenProducerStartsAgain` fails without the fix, and so does the seed. `TestAForgottenProducerMayBackdateInANewEpoch` shows what it spares.

**Cost.** About 2 MB of memory with names of ordinary length. A forgotten producer that purges, and then dates a batch no later than its old ones, can have that fail as unknown. It goes on under a new epoch, or [after five failures](W34-tombstones-erased-or-never-passed.md). No format changes.

**Review.** An independent review found two faults, [W34](W34-tombstones-erased-or-never-passed.md). The maps are never ranged over, no snapshot holds them and no frame's applying reads them.
Each forgotten row costs one insertion, and each batch of a producer that may have been forgotten three lookups.

## What is left

A leader that lacked the tombstone still saved the copy: [W31](W31-a-leader-without-the-tombstone.md).
