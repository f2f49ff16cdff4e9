# L38: a revert with memory went unnoticed among replicas that knew better

2027-01-05

**How it showed.** In `tideline sim --mistakes`. A follower was reverted, had forgotten frames that it had acknowledged, and stayed Proven for good while it talked to all four peers.
It never caught up, and its vote would have counted for a log without those frames. That loss was not staged. A check that a reverted run stops when it hears a replica that knows better then failed in 6 of 400 seeds.

| cause | fix (`raft/reverted.go`) | test, which failed before |
| --- | --- | --- |
| After a revert too brief for a silence, the replica's first new pulse replaced the echo that would have shown it. | A peer keeps its old echo if a new pulse remembers less than the last one. | `TestANewPulseDoesNotReplaceTheEchoThatShowsARevert`, `TestAPulseForAnEarlierRunDoesNotReplaceTheEchoThatShowsARevert` |
| A heartbeat brought the leader's sighting of the forgotten acknowledgement, and it was recorded unchecked. The same sighting in a pulse was then no news. | Heartbeats are checked as pulses are. | `TestAHeartbeatGivesAwayAForgottenAcknowledgement` |
| A peer that was keeping an old echo had since had the forgotten pulse. | The latest echo, in the pulse itself, is checked too. | `TestAnEchoThatIsKeptHidesNoLaterPulse` |
| A leader that had forgotten frames and no pulse was stopped only if it sealed another frame. On a quiet log it served stale reads for good. | It stops when a pulse or an acknowledgement shows a frame of its term beyond its log. | `TestAPulseShowsALeaderThatItHasForgottenAFrame` |

**Cost.** No format changes, and no message is added.

**Review.** An independent review found a fifth way, in seed 4215. An envelope from a peer's replaced run was turned away before its echo was checked. It is now checked first, and
`TestAnEndedRunsEchoShowsARevert` failed before. By reading, none of the new signs can accuse a replica that was only frozen, slow, cut off or restarted: an echo is held only against the run that it
is addressed to, a heartbeat's sighting is one that the leader's pulses carry too, and no log has more of a term than its only leader has. A lapse that is noted in error holds back frames for one exchange of pulses.

## An echo was replaced unchecked

**How it showed.** A peer forgot its echo when it heard another run of that replica. And if a pulse that was on its way outlasted a brief revert, the replica's next pulse could look as if nothing had happened.
Either let it vote twice in one term. `tideline sim --mistakes --seed 332032` was the second case, at `e42393b`. A forgotten pulse with the number 13 arrived late, and just after it a new one with the
number 14, which answered a pulse from before the revert.

**Cause.** A peer had one echo, and replaced it unless it saw a reason not to. No such reason need show.

**Fix** (`raft/reminder.go`). It is now the other way round. A peer keeps [each stamp](W24-a-revert-between-two-pulses.md) until a later envelope names it as its previous one, or answers a pulse that echoed it.
It keeps them for each of the last eight runs that it has heard.

**Tests.** `TestALatePulseOfAnEarlierRunHidesNoRevert` and `TestAPulseThatOutlastsABriefRevertDoesNotHideIt` were expected to fail, and pass. `TestANewPulseThatSeemsToFollowAForgottenOneHidesNothing` is that seed's case.
The simulator's checker had excused both cases, and no longer does.

**Cost.** That of [W24](W24-a-revert-between-two-pulses.md).
