# t-core-4: a refused handover has deposed the leader

2027-01-09. **Open.** Found by an independent test of the core, on real processes.

**How it showed.** With syncs of 3 s at replica 3, `handover --to 3` said "refused: the handover failed", and a third replica led: 3 runs of 3. A refused call is promised to change nothing. With a sound disk it succeeded, 3 of 3.

**Cause,** from reading. `advanceHandovers` in replica/admin.go answers `Unsafe` whether or not the term has ended.

**To try.** No fix has been built. Answer unknown once the term has ended.

**Test.** `TestARefusedHandoverLeavesTheLeaderInPlace`. The successor's disk hangs, and the old leader's requests for votes are lost, so that it never wins again.
