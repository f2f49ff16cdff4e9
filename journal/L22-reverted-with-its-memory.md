# L22: a virtual machine is reverted together with its memory

2027-01-05

**How it showed.** By reading, and then in package `raft`'s rig. A reverted follower stayed Proven, and helped to elect a log without a frame that it had acknowledged, under strict
recovery too. A reverted leader sealed a second frame under a mark that it had used, and replicas then differed with no alarm.

**Cause.** Every defence against an old disk ran at a start, or applied only to a run that had not been admitted.

**Fix** (`raft/reverted.go`). Every envelope echoes the time, in nanoseconds, of a pulse from its receiver. A replica that does not remember that pulse acts on nothing more: it makes its disk Lost,
drops the uncommitted frames that it sealed itself, and exits. The next run is rebuilt. Any replica that heard it after the snapshot will do, whether or not it holds the forgotten frames.
One that has restarted since has no echo, so a Proven replica also holds peers' saved sightings against its own acknowledgements.
After a peer's silence of 0.6 s, a replica keeps its old echo, and takes no frames of the term that the peer led, until the peer has shown that it saw that echo.

Clocks and broken connections were ruled out as signs. A pause and a partition cause both, and must not cost a replica its vote.

**Tests.** `TestARevertedFollowerElectsNobody`, with a clock that goes back and one that leaps, `TestARevertedLeaderReusesNoMark` and `TestARevertedLeaderIsGivenAwayByASighting`. They copy a running node exactly, by running its history twice.
The simulator does not draw the fault, but fails if any replica stops for this reason. No real hypervisor was tried.

**Cost.** About six bytes in each envelope, in protocol 7, and 64 KB of memory. A follower that was out of touch with its leader for 0.6 s waits for one exchange of pulses before it takes frames again.

**What is left** is listed under [L13](L13-unwitnessed-rollback.md#under-strict-recovery): nobody in reach has had a pulse from it since the snapshot. A peer that has itself restarted since knows better only if it had saved a sighting, and the terms have not leapt.
If such a peer takes frames from a reverted leader, in the second before that steps down or meets one that knows, it can keep them in place of the true ones with no alarm, since frames are matched by their marks.
A reverted replica does not read the archive's copy of its anchor, and a revert of less than the 80 ms between pulses can pass.
