# W24: a leader that is reverted between two pulses can answer a stale read

2027-01-05

**How it showed.** In `tideline sim --mistakes`. A leader committed a frame within 7 ms of a snapshot of its memory, and was reverted. Its followers answered its next heartbeat, and it told a
linearizable reader that the log ended before an acknowledged entry.

**Cause.** Followers echo only pulses, and it had forgotten none. The answer to a heartbeat says nothing of the follower's log.

**What is fixed.** The first pulse that shows a frame beyond its log now stops it ([L38](L38-a-revert-goes-unnoticed.md)). If it has sealed as much again, the first follower that gets those frames does.

**What was tried.** A follower withheld its answer from a leader that was back from a silence with fewer frames than it had sent. But a heartbeat that frames have overtaken looks the same, which happened
in 2 of 40 ordinary seeds. And a leader that has sealed as much again says nothing that differs. So that was taken out.

**What would fix it.** The answer to a heartbeat could carry the mark and digest of the follower's last frame. That needs a new version of the protocol, which every client must then speak, and has not been tried.

**Test.** `TestALeaderThatForgotNoPulseServesNoStaleRead`, which is expected to fail.
