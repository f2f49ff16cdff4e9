# W24: a leader that is reverted between two pulses can answer a stale read

2027-01-05

**How it showed.** In `tideline sim --mistakes`. A leader committed a frame within 7 ms of a snapshot of its memory, and was reverted. Its followers answered its next heartbeat, and it told a
linearizable reader that the log ended before an acknowledged entry.

**Cause.** Followers echo only pulses, and it had forgotten none. The answer to a heartbeat says nothing of the follower's log.

**What is fixed.** The first pulse that shows a frame beyond its log now stops it ([L38](L38-a-revert-goes-unnoticed.md)). If it has sealed as much again, the first follower that gets those frames does.

**What was tried.** A follower withheld its answer from a leader that was back from a silence with fewer frames than it had sent. But a heartbeat that frames have overtaken looks the same, which happened
in 2 of 40 ordinary seeds. And a leader that has sealed as much again says nothing that differs. So that was taken out.

**Review.** An independent review staged two more forms. If the snapshot already has the frame, the leader forgets only that it committed it. No log then differs from its own, and it answers
with the older commit position. And a voter that forgets only a ballot hears the winner's pulses, notices nothing, and can vote again in that term.

**What would fix it.** The echo must cover every envelope, and not only pulses.

1. Each envelope carries the time at which it was sent, and a run remembers those times as it does its pulses'. They are many more, so it might keep a running hash of them for each peer instead.
2. `Envelope.Echo` is the latest such time that its sender has had from the receiver. It is kept back after a silence or a lapse, as now, and also when a new envelope does not follow on from the last.
3. That stops a run that has forgotten a frame or a ballot. It does not stop a leader that has forgotten only a commit, if it had told none but the client. So a read must also wait until the log has committed as far as it
   reached when the read came. That adds up to one commit's time to a linearizable read under load.

For reads alone, the third step would do together with a smaller change: `HeartbeatReply` carries the mark and digest up to which the follower matches the leader, which stops if its log lacks that.
A separate `Ack` would not do, since it can be lost while the reply arrives. Either way the protocol needs a new version, which every client must then speak. Neither has been tried.
A read that is confirmed only by followers which have heard nothing since the snapshot stays under [the exception](../README.md#the-promises).

**Tests.** `TestALeaderThatForgotNoPulseServesNoStaleRead`, `TestALeaderThatForgotOnlyACommitServesNoStaleRead` and `TestAReplicaThatForgotOnlyAVoteDoesNotVoteAgain`, which are expected to fail.
