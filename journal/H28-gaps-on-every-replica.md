# H28: a read waits while every replica fills a gap

2027-01-05. **Open.**

**How it showed.** `tideline sim --kafka --seed 201526`, at `6a10efb`. After all was healed, the group made no progress in one partition for 34 s.

**Cause,** as far as it was traced. Each of the three replicas had megabytes missing, and was filling them steadily, but this seed's fetches hold one frame. The group's next read was refused as
unavailable 556 times, for data that the replica asked had yet to fill. A replica fills its gaps in order, whatever its readers want. Nothing is lost: given 40 s more, the shrunken plan passes every check.

A later trace showed why it takes so long. Each replica truly lacks only a little, in segment 14, 16 and 15 respectively, and the read is refused for that segment. But this plan lets a replica tell only one missing range apart, so each has joined its
gaps into one of megabytes. It confirms that from its own disk, oldest first, with two syncs for each frame: 11,266 of the 11,774 steps after the heal. A real replica tells 64 ranges apart, and takes many frames in a step.
The plan passes with 64 ranges, and also with chunks of 16 KiB, but either makes it another run.

**No fix was tried.** A replica could first fill the segment that a reader was refused for. That would change the order of every repair that a reader meets, and let readers delay the filling that a lost disk needs before it counts, for a delay that only tiny limits have shown.

**Test.** `TestAGroupReadsOnWhileEveryReplicaFillsAGap`, which is expected to fail. Its plan fails 5 of 40 seeds, and the test replays one of those.
