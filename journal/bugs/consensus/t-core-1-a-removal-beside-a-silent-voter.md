# t-core-1: `member remove` loses the majority

2027-01-09. Found by an independent test of the core, on real processes.

**How it showed.** Of three voters, 3 was paused, and 50 ms later 2 was removed. That ended as unknown. Replicas 1 and 2 were up and connected, and saved nothing in 15 s: 4 runs of 4. With 3 silent for 2 s first, the removal was refused.

**Cause.** `change` in raft/membership.go goes by what was heard lately, and not since the request. A change takes effect before it commits, and nothing undoes it.

**Fix.** A change of voters begins a round of heartbeats, the roll call, and is answered as busy. The client's next try goes through once a majority of the next voters has answered that round.
Promotions, and both steps of a replacement, go the same way. A roll call lapses after 2.4 s, and serves one change.

A voter that goes silent after it has answered still stops the log. No rule can help that: it could as well go just after the commit.

**Test.** `TestARemovalBesideAVoterThatJustWentSilentStopsNothing`, which was marked as failing.

**Changed tests.** The scripts' `remove`, the rescue stories' removal and two in replica/succession_test.go, ask again after a roll call, as every client does. `TestAResumeAsksANamedRunThatTheCandidateWouldRemove` had a leader that was cut off propose a removal, which is this bug.
Its frames are now lost instead, which leaves the same logs.

**Cost.** One more try for each removal, and a round trip for each promotion.
