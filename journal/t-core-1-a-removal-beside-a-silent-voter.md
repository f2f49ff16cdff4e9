# t-core-1: `member remove` loses the majority

2027-01-09. **Open.** Found by an independent test of the core, on real processes.

**How it showed.** Of three voters, 3 was paused, and 50 ms later 2 was removed. That ended as unknown. Replicas 1 and 2 were up and connected, and saved nothing in 15 s: 4 runs of 4. With 3 silent for 2 s first, the removal was refused.

**Cause,** from reading. `change` in raft/membership.go goes by what was heard lately, and not since the request. A change takes effect before it commits, and nothing undoes it.

**To try.** No fix has been built. Propose only once a majority of the next voters has answered a round that began after the request.

**Test.** `TestARemovalBesideAVoterThatJustWentSilentStopsNothing`.
