# t-txn-2: a collection that ran out of room

**Found by** an independent test of transactions, on real processes with no archive.

**How it showed.** On disks of 330 MB an erasure began to copy 90 MB, and appends took the room meanwhile. Both topics were then deleted. 130 s later 3 MB were free, and nothing had been logged. A restart did not help.

**Causes.** The report named the first. Each of the others would have kept the disks full by itself.

1. The pass waited for ever, with the fates from before the deletion.
2. The leader refused every pack in the last two segments of room, even of a collection that had nothing to copy.
3. With an erasure pending, the only cut on offer was the erasure's, which needs room to seal segments.
4. Without `retain_mb` no room was kept for a checkpoint. The test with wholly full disks showed that: the collection ended, and no segment was dropped.

**Fix** (`cleaner/room.go`). The leader's order says how much room a majority has for packs. A pass that stands still for 8 s without any is given up, with a warning.
If the wanted cut does not fit, the best one that does is taken, and the erasure waits for the next. A pass of up to half a segment may use the last room, and on full disks the reserve, as an abort does.
One that proves larger is not tried there again until something more is removed. A log that has had a removal reserves its checkpoints.
Disks that drop segments by themselves keep the old rule: their room comes back, and to give up would waste a long copy at each outage of the archive.

**Test.** `TestDeletingFreesDisksOnWhichACollectionRanOutOfRoom`. The first case now ends with 296 MB free and one warning.

**Cost.** One field in `CleanOrder`. A copy that was given up begins again from the start, so it needs more room than its rest would have. About 2 MiB of reserve on each disk.

Disks that were wholly full still refused a deletion or a trim, until [a reserve for removals](../../decisions/storage/a-reserve-for-removals.md) replaced these rules.
