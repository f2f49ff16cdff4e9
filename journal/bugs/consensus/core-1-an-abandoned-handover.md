# core-1: an abandoned handover deposes a sound leader later

2027-01-09. Found by an independent test of the core, on real processes.

**How it showed.** Replica 3 was paused, and `handover --to 3` was abandoned. Five seconds later it went on, and the leader lost its place: 4 runs of 4. Appends paused for under 0.1 s, and in two runs one got 504.

**Cause.** The `TimeoutNow` waits in the socket, and holds for the whole term. It starts an election with no pre-vote, and voters never defend a leader against a transfer.

**Fix.** Every envelope already echoes the time of its receiver's latest peer status. The successor ignores an order whose echo is older than a handover may last, plus a round trip. Only its own clock is read, and no message changed.

An order that arrives within about a round trip of the leader's giving up can still start an election.

**Test.** `TestAnAbandonedHandoverDeposesNobodyLater`, which was marked as failing.

**Cost.** A handover fails if the leader has had no peer status from its successor for half a second.
