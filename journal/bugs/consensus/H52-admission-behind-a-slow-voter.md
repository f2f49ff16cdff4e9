# H52: restarted voters are not admitted while a slow voter holds back the commit

2027-01-05. Fixed on 2027-01-08: see the last section.

**How it showed.** `tideline sim --kafka --seed 506031`, at `742bf90`. Given more time, appends resumed after 14 s. Nothing is lost.

**Cause,** as far as it was traced. Two of five voters restart, and soon hold the whole log. They count only once the frame that names their runs has committed (`admissible` in `raft/leader.go`),
and until then every commit needs all three others. One of those has a clock at a tenth of the speed and a window of two frames, and takes about 15 frames a second. So the commit falls far behind the log.
The restarted two stand against the leader. The sound follower refuses their pre-votes, probably because the leader is replicating as fast as ever, which passes for load.

**It is not new.** The test's plan fails 1 of 100 seeds at `742bf90`, and 2 of 100 at `e42393b`. With a window of 128 KiB the first seed resumes in 0.2 s, though that makes it another run. A real window has 16 MiB.

## The real cause

The question not asked was how the log got 150 frames ahead of its commit, when the leader's limits allowed 14.

The first guess was a full window, which lets in only what the last commit freed, so that small frames stay small. That was true, and the leader now seals no frame beyond `FramesInFlight` unless the window
has room for a whole one. But the same 3 seeds of 100 failed. A count of who proposed the frames then found 184 empty ones, in one run, that no limit covered. The plan echoes old envelopes, each of which makes a
restarted voter look new again, and a new run is sent a frame to acknowledge. The naming frame waited behind them all.

**Fix.** No such frame is proposed while four are uncommitted. Admission needs a later commit anyway, so nothing counts sooner. None of 150 seeds fails, and the longest pause is 2.0 s.

**Test.** `TestAppendsResumeThoughAnAdmissionWaitsForASlowVoter`, with the three seeds that failed just before the fix.
