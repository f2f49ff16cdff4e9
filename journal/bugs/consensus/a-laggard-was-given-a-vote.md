# A sole voter gave a vote to a learner that was far behind

**Current.** The voters change only when a majority of the next ones hold all that was committed 1.2 s ago.

2027-01-10. Found by an independent sweep: `tideline sim --seed 920756670` at 122d1224, one failure of promise 5 with no loss.

**How it showed.** Replica 1 was the only voter. At 28.02 s it gave replica 2 a vote, when its own log was at segment 123 and the learner's at 110. A change takes effect at once, so nothing could commit until
the learner had caught up. Its window was 8 KiB, and it needed six seconds.

**Cause.** A member counted as caught up if it was proven, in touch, had lately synced some frame, and was within the leader's cache. That cache holds up to 12 windows on a real replica, and 136 in this plan.
The same test guarded a removal, so removing one of three voters beside a slow third stopped the log too, until an election undid the change.

**Wrong guess.** The report put it four segments behind, and likened it to [the tiny windows of H7](../overload/H7-catching-up-by-repairs.md). The trace shows 13. In H7 a fault makes the laggard needed. Here the leader chose that.

| option | why not, or why |
| --- | --- |
| Require that it lacks at most some bytes | A sound follower under the full load is always megabytes behind, and a few bytes can be seconds on a slow disk. |
| Require that it lacks nothing | Under a steady load the slower voters never get there. |
| Require it of every learner that is promoted | A distant replica that no commit waits for could then never replace a dead one. |
| Time rounds of catching up, and require a majority of the next voters to be level | Chosen. It is the Raft dissertation's rule, applied to every change of voters. |

Only the last was built (`pace` in `raft/progress.go`, and `isLevel`).

**Tests.** The scenario `removal-beside-a-laggard` stalls until an election without it, and catches the planted bug `laggard-makes-a-majority`. `TestALearnerThatIsFarBehindGetsNoVoteThatWouldStopTheLog` replays the shrunken seed.
The seed's whole plan passes too.

**Cost.** Two comparisons for each acknowledgement. A change that needs a member which stays over a second behind waits until the load falls.
