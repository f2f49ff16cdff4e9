# seeds-7: a reverted leader's second frame passes for the committed one

**Current.** Evidence of a commit carries the frame's digest, also when a witness brings it, so a rival no longer passes for that frame.

2027-01-09. Found by the simulator: `--mistakes` 920003532 and 910000191, at 0290201e. **Fixed.**

**How it showed.** Each time a leader committed a frame with one follower, was reverted with its memory, and sealed a rival under the same mark.

| run | what followed |
| --- | --- |
| 920003532 | The third voter had heard of the commit, and saved that. It rebooted, and without strict recovery elected the rival's log. Acknowledged entries were lost. |
| Its shrunken plan | The holder was elected twice, but both followers had the rival and refused its frames. They then elected each other, beside the holder. |
| 910000191 | The holder led, the reverted replica was lost, and the third had the rival. Nothing was ever committed again. |

**Causes.** Evidence of a commit went by marks alone, so the rival met it. And the only cure for a rival was an order to stop, which a leader gives only after its first commit.

**Options.**

| rule | why not, or why |
| --- | --- |
| Let any leader give that order | It stops the very followers that the leader needs, and the holder may never lead. |
| Compare digests wherever evidence is judged | A summary of a log has none, and the outage would stay. |
| Drop a frame once another is known to be committed there (chosen) | The log then lacks that frame by its marks too, so every rule of evidence applies as it is. |

**Fix** (`raft/rival.go`). Peer statuses, vote responses and the manifest carry the furthest committed mark whose digest is known. A replica with another uncommitted frame there sets that aside, drops it, and
leaves the term, in which it may have acknowledged it. A follower also drops it for a leader that knows of the commit and has yet to commit in its own term. Only frames that are shown to differ go, since a commit may rest on the earlier ones.

**Wrong guess.** That the shrunken plan had the seed's cause. With the digest only in memory the plan passed, and the seed still failed, because its voter reboots.

**Tests.** The three in `raft/rival_dropped_test.go` failed before, one by never ending: a leader and such a follower exchange frames and refusals without a pause. `TestARivalOfACommittedFrameIsDropped` replays the three runs,
and is the only test of the saved digest. Both seeds pass at 0290201e with this fix. No real machine was reverted.

**Cost.** About 25 bytes in those two messages and in the manifest of version 6. A term is skipped, which can cost one round of pre-votes. The file that is set aside holds erasures back until the operator deletes it.

**What is left.** If nobody knows either frame to be committed, it is still [L22](L22-reverted-with-its-memory.md). A witness's proof has no digest, so by reading a rival still meets evidence that only a client or a relay brings.

A digest in each proof [was tried, and undone](S7a-witnesses-across-removals.md).

`TestARivalIsNotElectedOverAFrameThatOnlyAWitnessKnowsToBeCommitted` shows what is still open, and is expected to fail.

## When only a witness knows

2027-01-10. The digest in each proof [is back](S7a-witnesses-across-removals.md#every-key-is-kept), and that test is no longer marked. It is now `TestAWitnessKeepsARivalOutWhileTheHolderIsCutOff`.

**Fix** (`wire/proof.go`, `raft/rival.go`). A log with another frame under the proved mark counts as lacking it: it does not stand, lead or acknowledge, and a voter that has heard the witness voids its answer to it.
After 1.2 s without a leader, a replica that has the very frame commits it. The rivals' holders then drop theirs on that replica's word. A witness that comes too late is told of the fork, and the alarm is raised.
A reverted leader also gives up when it is shown a commit of its own term that it lacks. Requests for votes and a leader's proofs carry the digest too, since they were evidence without one.

**An option not taken.** To drop the rival on the witness's word is simpler. But a thief of the key could then make followers drop acknowledged frames, and leaders condemn their disks. Today it can only stop the log.

**Cost.** 17 bytes in each proof, and about 25 in a request for a vote.

**What is left.** If nobody knows either frame to be committed, it is still [L22](L22-reverted-with-its-memory.md). So it is if only a follower has heard the witness, and the rival ends before the proved frame: that follower cannot tell the two apart.
