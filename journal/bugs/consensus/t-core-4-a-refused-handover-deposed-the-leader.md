# t-core-4: a refused handover has deposed the leader

2027-01-09. Found by an independent test of the core, on real processes.

**How it showed.** With syncs of 3 s at replica 3, `handover --to 3` said "refused: the handover failed", and a third replica led: 3 runs of 3. A refused call is promised to change nothing. With a sound disk it succeeded, 3 of 3.

**Cause.** `advanceHandovers` in replica/admin.go answers `Unsafe` whether or not the term has ended.

**Fix.** Once the term has ended, a handover that went to another replica is answered as unknown. Clients try again after that, and each try would end one more term.
So a try from an earlier term is turned down while the successor says that its disk is slow. The call then ends as unknown, and names the cause and the leader.

**What failed.** With only that, the real case still said "refused". The next leader gives the client a new [ticket](../../decisions/writes/tickets.md), which ends a call's doubt, since no earlier try is in the log. A handover never is, so its doubt now stays.

**Test.** `TestARefusedHandoverLeavesTheLeaderInPlace`, which was marked as failing. The successor's disk hangs, and the old leader's requests for votes are lost, so that it never wins again.

**Cost.** None.
