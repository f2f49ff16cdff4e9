# b-last-2 and b-last-1: rivals voided a call's tickets without end

2027-01-09. Found by an independent test of [tickets](tickets.md), which caused both.

**How it showed.** Replicas were 40 ms apart, and a program at the leader repeated a refused CreateTopics 60 times a second. librdkafka asked a follower for `retention.bytes=0`, and timed out after 1 s.
Then -1 was set, and ten appends were acknowledged. When the program stopped, the first call took effect and all ten were deleted: 4 of 4.

**Cause.** Even a refusal voids the earlier tickets of its subject. The door took new ones for up to 30 s, since it cannot see that a client has stopped waiting.

**Fix (b-last-2).** The door uses at most three tickets for a change to a topic, other than its creation, and then answers busy. That case held in one rerun. The test is `TestTheDoorGivesUpAChangeWhoseTicketsAreVoidedAgainAndAgain`.
It narrows the fault: a client whose timeout is shorter than four trips to the leader can still meet it, and the door's changes of users have no such bound.

**Open (b-last-1),** with no test, and no fix tried. Beside such a program, a distant `configure` or `topic grow` never gets through: 6 of 6 ended as unknown. A refusal should void only its own call's tickets.
