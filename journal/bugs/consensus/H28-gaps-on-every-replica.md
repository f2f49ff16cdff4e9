# H28: a read waits while every replica fills a gap

2027-01-05. Found by the simulator, and fixed on 2027-01-06.

**How it showed.** `tideline sim --kafka --seed 201526`, at `6a10efb`. After all was healed, the group made no progress in one partition for 34 s.

**Cause,** as far as it was traced. Each of the three replicas had megabytes missing, and was filling them steadily, but this seed's fetches hold one frame. The group's next read was refused as
unavailable 556 times, for data that the replica asked had yet to fill. A replica fills its gaps in order, whatever its readers want. Nothing is lost: given 40 s more, the shrunken plan passes every check.

A later trace showed why it takes so long. Each replica truly lacks only a little, in segment 14, 16 and 15 respectively, and the read is refused for that segment. But this plan lets a replica tell only one missing range apart, so each has joined its
gaps into one of megabytes. It confirms that from its own disk, oldest first, with two syncs for each frame: 11,266 of the 11,774 steps after the heal. A real replica tells 64 ranges apart, and takes many frames in a step.
The plan passes with 64 ranges, and also with chunks of 16 KiB, but either makes it another run.

**Fix** (`hireForReader` in `upkeep/fill.go`). Once a segment has been refused to a reader for eight retries, one more filler takes it out of turn. The usual fillers keep their places, so readers cannot stop
the filling that a lost disk needs before it counts. The wait spares short fills any change of order.

**Tests.** `TestAGroupReadsOnWhileEveryReplicaFillsAGap` was expected to fail, and now must pass. Seed 10 of the same plan, which `TestSeedsThatOnceShowedAnOutagePass` replays, had begun to fail again after a change to the client, and passes too.
Of that plan's seeds 1 to 60, nine fail without the fix and none with it.

**Cost.** That filler shares the disk and the allowance of bytes with the others. A read that every replica refuses still waits for those eight retries, and for its segment.

**Review.** An independent test ran it on real processes. One of three readers was served out of turn within 8 s, where none was before, and the copy was identical after a kill during the fill.
