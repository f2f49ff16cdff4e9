# t-core-2: after a power cut every voter waits for a learner that never ran

2027-01-09. Found by an independent test of the core, on real processes.

**How it showed.** Four voters had a learner that was never started. All four came back intact from a power cut, and saved nothing in 20 s, "waiting for replica 6": 4 runs of 4. With no learner they took 0.5 s.

**Cause.** `decisiveLearners` in raft/poll.go waits for a learner that may have been promoted. raft/wait.go leaves learners out of `absent`, so no alert warns of it beforehand.

**Fix.** A learner is promoted only once it is proven, which takes a committed frame that names its run. A promotion from an even number of voters now also waits until every voter holds that frame, as it did for the learner's addition.
So if any voter is intact, the log that it accepts names the learner, or there was no promotion. An election by all waits for no learner that its log does not name.
59dc9c7f had that frame on only three of four voters, which is enough for any two bad disks.

A learner that has run is still waited for: its promotion may have been committed by itself and two voters that have since been rolled back. It now counts among the absent, so `TidelineVoterAbsent` warns beforehand.

**Tests.** `TestVotersThatAllReturnWaitForNoLearner`, which was marked as failing, `TestAFifthVoterWaitsUntilAllFourKnowThatItHasRun` and `TestALearnerThatAPowerCutWouldWaitForIsReportedAbsent`.

**Cost.** If one of four voters goes down after a learner is added, and before that first starts, the promotion waits for it.
