# H28: a read waits while every replica fills a gap

2027-01-05. **Open.**

**How it showed.** `tideline sim --kafka --seed 201526`, at `6a10efb`. After all was healed, the group made no progress in one partition for 34 s.

**Cause,** as far as it was traced. Each of the three replicas had megabytes missing, and was filling them steadily, but this seed's fetches hold one frame. The group's next read was refused as
unavailable 556 times, for data that the replica asked had yet to fill. A replica fills its gaps in order, whatever its readers want. Nothing is lost: given 40 s more, the shrunken plan passes every check.

**No fix was tried.** A replica could first fetch the range that a reader was refused for.

**Test.** `TestAGroupReadsOnWhileEveryReplicaFillsAGap`, which is expected to fail.
