# L21: strict recovery resumes on an old disk beside a damaged holder

2027-01-05

**How it showed.** An independent review changed one step of schedule 2340 of `TestRandomSchedulesWithClonesAndDamage`. One holder of a committed frame came back on an old
disk, the other was damaged, and the laggard won an election by all without that frame. It has been seen only in package `raft`'s own rig, which has no anchors and saves no sightings.
On real replicas it needs a majority of bad disks, an old machine whose anchor is as old, and a commit that is newer than any saved sighting.

**Cause.** A damaged voter abstains, even when it remembers that its log was longer than the candidate's.

**Fix** (`raft/forgotten.go`). A Lost voter refuses any log that is worse than the furthest that it knows itself to have held: by its damaged disk's floor, by what is
left of its log, by its anchor, or by a peer's sighting. So an emptied disk objects too. No election is then won by all. By default the others resume unconfirmed, and record that.
Under strict recovery they wait, and the Lost replica says why. If it still has the frames, as a copied directory does, the others [fetch them](L12-connected-holder-or-relay.md) and go on.

**Tests.** `TestStrictRecoveryHeedsADamagedHolder`, for a damaged and an emptied holder, also follows the runbook's way on. `TestRandomSchedulesWithAnOldMachineBesideLostDisks` draws the fault.

**Cost.** Availability. A frame that only the lost disk ever had looks just the same. So if a majority restarts, and the one disk with the longest log is lost, a default cluster waits out
the grace period, and a strict one [needs the operator](../../../docs/runbook.md#entries-that-only-a-lost-disk-had).

**What is left** is [L13](L13-unwitnessed-rollback.md#under-strict-recovery): every holder is rolled back whole or replaced whole, so that no trace of the frame is in reach.

**Review.** An independent review found promise 5 unaffected by default, since an unconfirmed election never counted a Lost voter. The strict stop cannot be avoided without the loss: with five voters it is the same
to every replica as two whole machines rolled back beside the lost disk. It does mean that under strict recovery one emptied disk can need the operator, if its anchor or a sighting outlives it.

## The stop is an open bug

It breaks P18, so it has tests that are expected to fail. `TestStrictRecoveryResumesWithoutAFrameThatOnlyALostDiskHad` is the case above, which no fix can reach.

`TestALostVoterAcceptsALogWithAllThatItEverHeld` shows a needless one, which was first found by reading. A sighting pairs the leader's term with the follower's match. While a new leader brings a
follower level, that match lies before the term's first frame, so the sighting outranks every log of the earlier term. If that frame then reaches no disk, and the follower's is lost, it refuses logs that have all it ever held.
The sighting needs that term, to show that a disk has forgotten a vote. A fix would add the frame's own term to each sighting, in pulses and in the manifest, and is not built.

No fix within the present formats is safe. A sighting in the frame's own term would no longer show a forgotten vote. And the voter cannot excuse a log of an earlier term that merely reaches as far as the sighting:
it does not know where the sighting's term began, so that log may be a longer, stale one that lacks a committed frame.
