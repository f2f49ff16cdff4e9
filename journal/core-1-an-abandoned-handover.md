# core-1: an abandoned handover deposes a sound leader later

2027-01-09. **Open.** Found by an independent test of the core, on real processes.

**How it showed.** Replica 3 was paused, and `handover --to 3` was abandoned. Five seconds later it went on, and the leader lost its place: 4 runs of 4. Appends paused for under 0.1 s, and in two runs one got 504.

**Cause,** from reading. The `TimeoutNow` waits in the socket, and holds for the whole term. It starts an election with no pre-vote, and voters never defend a leader against a transfer.

**To try.** No fix has been built. Have it echo the successor's latest status time, and ignore it once that is older than a handover may last.

**Test.** `TestAnAbandonedHandoverDeposesNobodyLater`.
