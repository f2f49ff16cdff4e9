# H52: restarted voters are not admitted while a slow voter holds back the commit

2027-01-05. **Open.**

**How it showed.** `tideline sim --kafka --seed 506031`, at `742bf90`. Given more time, appends resumed after 14 s. Nothing is lost.

**Cause,** as far as it was traced. Two of five voters restart, and soon hold the whole log. They count only once the frame that names their runs has committed (`admissible` in `raft/leader.go`),
and until then every commit needs all three others. One of those has a clock at a tenth of the speed and a window of two frames, and takes about 15 frames a second. So the commit falls far behind the log.
The restarted two stand against the leader. The sound follower refuses their pre-votes, probably because the leader is replicating as fast as ever, which passes for load.

**It is not new.** The test's plan fails 1 of 100 seeds at `742bf90`, and 2 of 100 at `e42393b`. With a window of 128 KiB the first seed resumes in 0.2 s, though that makes it another run. A real window has 16 MiB.

**No fix was tried.** To count a restarted voter sooner would weaken what protects the log from a disk that was rolled back.

**Test.** `TestAppendsResumeThoughAnAdmissionWaitsForASlowVoter`, which is expected to fail.
