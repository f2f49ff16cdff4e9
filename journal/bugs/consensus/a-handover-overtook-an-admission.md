# A handover overtook an admission

2027-01-09. Found by the simulator: `tideline sim --seed 1640`, at 0dc83b96. Fixed.

**How it showed.** Three of five replicas were resumed on the operator's word, committed one frame, and went back to waiting for the other two. That breaks promise 5. Nothing is lost.

**Cause.** Replicas 4 and 5 were proven, and 3 had rebooted.

| time, s | |
| --- | --- |
| 28.6418 | 5 wins on the word. So 3 counts, in that term alone. |
| 28.6487 | The frame that names 3 commits, which spends the word at 5. As 5 was once deposed as too slow, it hands over at once. In one step it sends `TimeoutNow` to 4, and the admission to 3. |
| 28.6509 | 4's request for votes takes 3 to the next term. |
| 28.6528 | The admission arrives, and 3 ignores it as an old leader's. |

That left two proven voters, and two with the word. Neither is a majority.

The seed passed at 59dc9c7f, so [sealed acknowledgements](N62-a-resume-beside-a-damaged-write.md) were suspected. They only reshuffled it: the race is between two messages, and 59dc9c7f hands over in the same way.

**Fix.** A leader does not tell its successor to stand while its majority needs a restarted voter that has yet to say that it is proven (`majorityAwaitsAdmission`, in `raft/handover.go`).
Every handover passes that point, whatever its reason. The rule also holds after an election by all, whose successor would need every voter again, and with `strict_recovery = false`, where it would need another bet.

| other option | why it was not built |
| --- | --- |
| Send the admission first | The two messages take different links, so they still race. |
| Take an admission from an earlier term | It weakens a rule that guards against loss, and the message may be dropped as well as late. |
| Keep the word until every named run is proven | One word would allow a second unconfirmed election, after commits. |

**Cost.** Such a handover takes one more round trip. If the admission is not confirmed in time, the handover is abandoned like any other, and the leader goes on. No format or message changes.
A leader that crashes between that commit and the admission can still leave a cluster that waits, and says why.

**Tests.** `TestAHandoverAfterAResumeWaitsForAdmissions` stages it for three reasons to hand over. `TestAppendsResumeThoughTheResumedLeaderHandsOver` runs the shrunken plan.
