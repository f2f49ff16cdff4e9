# L21: strict recovery resumes on an old disk beside a damaged holder

2027-01-05. **Open.**

**How it showed.** An independent review changed one step of schedule 2340 of `TestRandomSchedulesWithClonesAndDamage`. One holder of a committed frame came back on an old
disk, the other was damaged, and the laggard won an election by all without that frame. It has been seen only in package `raft`'s own rig, which has no anchors and saves no sightings.
On real replicas it needs a majority of bad disks, an old machine whose anchor is as old, and a commit that is newer than any saved sighting.

**Cause.** A damaged voter abstains, even when it remembers that its log was longer than the candidate's.

**What was tried.** No damaged voter's ballot counts while another abstains ([H15](H15-three-whole-copies.md)). That closes the case in which the old machine is damaged too, and not this one.
The next thing to try is for such a voter to refuse under strict recovery. An uncommitted tail on one damaged disk could then stop a cluster, so it must come with a way on.

**Test.** `TestStrictRecoveryHeedsADamagedHolder`, which is expected to fail.
