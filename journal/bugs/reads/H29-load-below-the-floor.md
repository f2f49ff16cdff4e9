# H29: a sound leader is deposed for a load that is too small to count

2027-01-05.

**How it showed.** `tideline sim --seed 5733`, at `b0cea8e`, failed the check of steadiness: all five replicas were sound, and there was an election.
The shrunken plan injects no fault. Nothing is lost. In that plan commits pause for about 0.15 s.

**Cause.** The plan's window is 8 KiB, which is two frames, and a follower must flush them before it gets more. With the model's occasional syncs of 0.1 to 0.2 s,
the cluster replicates 70 to 190 KB in 0.6 s, less than the writers offer at times. So up to some 100 KB wait to be committed, and probes wait behind them.
That is load, and no other leader would do better. But `health.Monitor` put a delay down to load only if the leader replicates `LoadBytes` in 0.6 s,
which was half of the limit on uncommitted bytes, and at most 1 MiB. Here it was 131,072, about the most that this cluster can keep up.
Whenever the throughput is under that floor, the queue counts against the leader. Once a majority has counted a second of it, the leader steps down.
In the shrunken plan, each replica that turned against the leader did so as `slow` and not `loaded`, at 69,632 to 122,880 bytes. The peak was at most 130,419.

**It is older than the fixes since `ae7ce19`.** Seed 5733 itself passes there, but the shrunken plan fails in the same way.

| the shrunken plan | seeds that fail |
| --- | --- |
| at `ae7ce19` | 41 of 800 |
| at `b0cea8e` | 39 of 800, and 10 of the first 200 |
| with a window of 32 KiB, or a real replica's 16 MiB | 0 of 200 each |
| with half of the floor | 0 of 200 |

**Fix** (`Limits.loadBytes`). The floor is also at most eight windows, which halves it here. None of 200 seeds of the shrunken plan fails, and seed 5733 passes.

**Test.** `TestASoundLeaderIsKeptWhenATinyWindowLimitsItsThroughput`.

**Cost.** None to a real replica, whose floor stays at 1 MiB. A lower floor excuses more leaders that are truly slow. It is lower in 70 of the simulator's first 3,200 seeds, and those pass, with and without `--kafka`.

**Review.** An independent review saw 2 of the test's seeds fail without the fix. With a window of 4 KiB, `leader-that-crawls` and `leader-behind-a-slow-link` passed 40 seeds each, so the lower floor did not shield those leaders.
It also overloaded replicas with production's limits, on modelled disks of 0.5 to 1.5 MB a second, which is under their floor. None of 20 runs had an election in the 15 s that were watched.
