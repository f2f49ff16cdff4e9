# W24: a leader that is reverted between two pulses can answer a stale read

2027-01-05

**How it showed.** In `tideline sim --mistakes`. A leader committed a frame within 7 ms of a snapshot of its memory, and was reverted. Its followers answered its next heartbeat, and it told a
linearizable reader that the log ended before an acknowledged entry.

**Cause.** Followers echo only pulses, and it had forgotten none. The answer to a heartbeat says nothing of the follower's log.

**A first step.** The first pulse that shows a frame beyond its log stops it ([L38](L38-a-revert-goes-unnoticed.md)). If it has sealed as much again, the first follower that gets those frames does.

**What was tried.** A follower withheld its answer from a leader that was back from a silence with fewer frames than it had sent. But a heartbeat that frames have overtaken looks the same, which happened
in 2 of 40 ordinary seeds. And a leader that has sealed as much again says nothing that differs. So that was taken out.

**Review.** An independent review staged two more forms. If the snapshot already has the frame, the leader forgets only that it committed it. No log then differs from its own, and it answers
with the older commit position. And a voter that forgets only a ballot hears the winner's pulses, notices nothing, and can vote again in that term.

**Fix.** Envelopes between members carry a *reminder* (`wire/reminder.go`).

1. Each is stamped with the time at which it was made, and its maker remembers those times. The receiver keeps the stamp, and echoes it in every envelope to that run, until it has a later one that is known
   to descend from it (`raft/reminder.go`). So a forgotten frame, heartbeat or ballot stops a run as a forgotten pulse does.
2. A leader can forget a commit of which it told no peer. So the answer to a heartbeat says how far the follower has acknowledged, and counts for reads only once the leader has committed that much (`raft/read.go`).
   It counts at once for the leader's quorum.

To have every read wait for the end of the log was rejected. It adds a commit to each read under load, and stops reads for as long as a majority's disks are full or hung.

**Why no sound run is accused.** A stamp is recorded before it is sent, is kept under its maker's boot number, and is checked only by the run with that number. One that is older than all
which that run still remembers is taken on trust. No step depends on a timer or on the order of arrival.

**Tests.** `TestALeaderThatForgotNoPulseServesNoStaleRead`, `TestALeaderThatForgotOnlyACommitServesNoStaleRead` and `TestAReplicaThatForgotOnlyAVoteDoesNotVoteAgain` were expected to fail, and pass.
`TestARunStopsExactlyWhenItsPeerKnowsBetter` tells 400 stories of lost, repeated and late envelopes, half of them with no revert. The rest are in `raft/reminder_test.go`.
`tideline sim --mistakes` now holds a reverted run to any envelope that it forgot, and no longer excuses a stale read that is confirmed only by followers which know better.

**Cost.** About 30 bytes in each envelope between members, and up to 256 KB of memory. A linearizable read waits for the commit of frames that its confirming followers have already acknowledged, which is usually
done by then. If a leader's only majority includes both a follower with such a frame and one that cannot take it, reads wait as appends do. No benchmark has been run.

The protocol keeps its version, so that the upgrade is a rolling one: a reminder goes only to a run that has [shown that it reads them](../../../docs/formats.md).

**Review of the fix.** An independent review found no way to have a sound replica accused, or to starve a read, and saw the tests fail with either half undone. It rolled five real replicas under load from e42393b to this release, back,
and forward again, and froze two of them in turn after each step. None was accused, and no append failed. On the way back, envelopes for the ended run reach a program that cannot read them, which costs one connection.
Relays and gateways exchange no stamps, and so took late answers for new ones: see [L56](L56-a-reverted-relay.md) and [W40](W40-a-reverted-relay-reads.md).

## What a peer remembers

A peer cannot stop a reverted run by a stamp in these cases. Its echo of a pulse, its sightings and its digests may still do so.

- It has restarted since, or either of the two runs a release up to e42393b.
- It has had only copies of bundles and repairs, or frames that still wait for those. The protocol has then seen nothing.
- The reverted run has since sent envelopes in over 16,384 rounds, without hearing that peer. Pulses are remembered for several minutes whatever the load.
- It has had over 32 gaps in that run's envelopes, while none of its own pulses was answered. It then keeps the earliest 16 stamps and the latest 16.

A stamp has since gained a digest, so that a run which sends again at the same time does not make the same one: [W47](W47-a-stamp-used-twice.md).

If nobody in reach has heard the run since the snapshot, nothing tells the revert from a pause. That is [the exception](L13-unwitnessed-rollback.md#under-strict-recovery).
