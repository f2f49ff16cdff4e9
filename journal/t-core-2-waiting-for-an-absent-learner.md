# t-core-2: after a power cut every voter waits for a learner that never ran

2027-01-09. **Open.** Found by an independent test of the core, on real processes.

**How it showed.** Four voters had a learner that was never started. All four came back intact from a power cut, and saved nothing in 20 s, "waiting for replica 6": 4 runs of 4. With no learner they took 0.5 s.

**Cause,** from reading. `decisiveLearners` in raft/poll.go waits for a learner that may have been promoted. raft/wait.go leaves learners out of `absent`, so no alert warns of it beforehand.

**To try.** No fix has been built. Wait for no learner whose promotion the voters can rule out, and count the others as absent.

**Test.** `TestVotersThatAllReturnWaitForNoLearner`.
