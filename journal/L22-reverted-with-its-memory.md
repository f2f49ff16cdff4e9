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
A reverted replica does not read the archive's copy of its anchor.

**Review.** An independent review found no way to have a sound replica accused. It found three ways for replicas to hold different entries at one index, with no alarm and a sound majority.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A reverted leader reached one follower that had not heard it since the snapshot. That one later took its frames for the committed ones. | Only the leader's echo was checked, and this follower had none to give. | A follower that restarts, or is back from a silence, gets no frames until a majority has answered a new round of heartbeats. | `TestARevertedLeaderLeavesNoFrameWithAPeerThatKnowsNothing` |
| A leader forgot a frame but no pulse, or restarted before it met anyone. | Frames were matched by their marks alone. | `Replicate` and `Ack` carry a digest. A leader whose own term has two frames under one mark has been reverted. If the term is earlier, the follower stops as forked. | `TestALeaderThatIsRevertedBetweenTwoPulsesCommitsNothing`, `TestARevertedLeaderCountsNoAcknowledgementOfAnotherFrame`, `TestAFrameUnderAReusedMarkIsNeverTakenForTheCommittedOne` |
| The frames that a reverted leader had dropped would fill the gap beneath its next snapshot. | A cut leaves frames on the disk, and a fill looks there first. | They are erased before the cut. | `TestErasedFramesFillNoGap`, `TestARevertedLeaderReusesNoMark` |

That costs about five bytes in each of those messages, in protocol 7, and one round trip to a majority before a returning follower is sent frames.

**Still open.** A replica that holds such frames unawares, and is next sent a snapshot, compares no digest, and fills its gap with them: `TestAFrameUnderAReusedMarkIsNotKeptBeneathASnapshot`.
That is a reverted leader which restarts before it hears any peer, or a follower whose frames were sent before the leader heard of its silence and came after the pulses. Nor do votes and loans compare digests.
It is not proved unfixable. Erasing the tail at every snapshot was ruled out, since that may be one of a majority's copies. The fill should take the tail from a peer, and from its own disk only as a last resort, across restarts too.
