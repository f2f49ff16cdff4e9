# L37: a replaced machine was restarted as an intact voter

2027-01-05

**How it showed.** In 3 of the first 1,500 seeds of `tideline sim --mistakes`. Replica 3 was rebuilt on a new machine while the old one was cut off. The old one came back, was told that it had been
replaced, and exited. Its supervisor restarted it, as the unit in `deploy` does. It then resumed unconfirmed with one other replica, beside the live majority of the leader and the new machine.
Both sides committed. No disk or machine had been rolled back.

**Cause.** The run knew that its disk no longer counted, and recorded that nowhere. Its anchor is its own, so that agreed with the disk.

**Fix** (`stopAsLost`, in `raft/standing.go`). A replaced run stops as a reverted one does: it falls silent, saves that it is Lost, and only then exits.

**Test.** The scenario `replaced-machine-restarts` forked in 41 of 41 seeds without the fix, and passes in all with it.

**Cost.** One write of the manifest before that exit. If the old machine is the one that is kept, it is rebuilt first.

**What is left.** An old machine that restarts before anyone has told it reads the same as one that was rolled back whole, so it falls under [the exception](L13-unwitnessed-rollback.md).

**Review.** An independent review looked for a sound replica that this makes Lost, and found none by reading. A run is called replaced only by a committed log that has its admission and names it no longer,
and `Expel` is heeded only by the run that it is addressed to.

## Why that cannot be closed

Take five replicas. In one history, 3 is stopped and rebuilt on a new machine while 4 and 5 are cut off. The new 3 commits with 1 and 2, those three are cut off, and the old machine starts beside 4 and 5.
In the other, 3 is stopped, 1 and 2 die, and 3 starts again beside 4 and 5. The three have the same disks, anchors, clocks and messages in both, and promise 5 makes them resume in the second.
So they do in the first, unless an archive or a witness in reach knows better. Under `strict_recovery` they wait in both.
