# One queue for the whole check

**Current.** `make test` is one queue of single tests and chunks of seeds. A test in real time gets cores of its own, and the work in virtual time runs beneath it at idle priority.

2027-01-10

## The problem

The last two runs took 52 and 38 minutes on 32 cores, and two of the last five failed. An independent review measured why.

- The larger [lane](the-whole-check.md) ran seven targets in turn, and the packages with real replicas one at a time, so each waited for its longest test.
- A package ran one cluster for each core. `TestLeaderFailsUnderLoad` and `TestAllFiveKilledKeepEverything` use 1.8 cores each, and missed their 5 s when they got one.
- The new seeds came from the commit's hash, so correcting a typo drew again, and no local run predicted CI.

## The options

The costs are about 17,000 core-seconds for the seeds, 2,000 for the planted bugs, and for the tests in real time about 7,000, spread over 7,500 s of their own clocks.
The last two figures are estimates, since the race detector's share was not measured.

| option | | |
| --- | --- | --- |
| One pool, in which every job has cores to itself | A test in real time uses a third of the cores that it needs for its bursts. The reservations add up to about 26,000 core-seconds, so the check would take over 25 minutes. | rejected, but used where there is no `chrt` |
| Count each core twice: as one real test's own, and as spare cycles under `SCHED_IDLE` | The check takes the longer of the reservations, about 14 minutes, and all the work, about 16. | chosen |
| Weights without pinning | A JVM or a compiler takes every core for a moment, whatever its weight. | rejected |
| Void a missed deadline if the machine was busy, and run the test again | A miss would no longer mean a failure. | rejected |
| Keep the results of deterministic jobs | A mistake in the key would hide a failure. | rejected |

## What follows from it

- **A test's cores** are twice what it used on average, and one more, from two to eight. Its parallel subtests get two cores each.
- **`GOMAXPROCS` stays 16 for real replicas,** although they have fewer cores. By default it would follow the pinning, and a replica on four cores has one poller, so the check would no longer run several.
- **No narrow job overtakes a wide one.** The cores that wait for it are not wasted, since the seeds take them.
- **Each program is asked for its tests,** so the recorded times can be stale or missing without dropping any. A job that ran no test fails.
- **The seeds start first,** while tools are installed and tests are compiled. `sim sum` then judges each sweep's chunks together, so the fixed plain seeds must still reach every state.
- **`sim --workers 1` now uses a worker's process** too, for its huge pages, and so that a crash names its seed.
- **tmpfs needs room.** The tests of long logs held 11.6 GB at once. The first guess was 4 GB, which one of them alone could fill.

## The first recorded times

They were taken at a load average of 200 to 500, where every test of the parts `unit`, `clients` and `browser` that keeps real time passed on tmpfs. The clock's time was halved for
the tests of `unit` that used over a quarter of a core, since waiting for a core makes a test look less busy than it is. Those of the race detector are derived from them, and the two longest tests in virtual time
were entered by hand. `go run ./test/queue -record` on a quiet machine replaces them all.

**A wrong guess** was that `nice` shares a machine among several people's runs. With the kernel's autogroups each terminal gets an equal share first, and `nice` and `SCHED_IDLE` count only within it.
So the queue starts its jobs in process groups of their own, and never with `setsid`, which would lift them out of idle priority.

## The first whole run

2027-01-10, on 32 cores, from a cold cache and with few recorded times: **32 minutes 20 seconds, and 48,882 core-seconds** in 4,446 jobs. Some compiling and a package's tests ran beside it. The aim of 20 minutes is missed.

The cores were 80 to 100% busy whenever I looked, so the order of the jobs is no longer the limit. That much work is 25.5 minutes of 32 cores, however it is packed. The review's floor of 15 minutes came from costs on four cores of a machine, and a full one is slower.
The 3,200 Kafka seeds took about 11 of the minutes, the planted bugs 6,400 core-seconds, the scenarios 1,300 and the exhaustive searches 1,800. So 20 minutes needs a faster simulator, and the Kafka seeds come first.

Two jobs failed, and neither by chance: a test expected the page's old headline, and a scenario met [an older refusal](../../bugs/archive/L63-a-state-ahead-of-the-archive.md). No test in real time missed a deadline.

## After one-sync commits

Later that day the whole check took **19 minutes 52 seconds, and 34,468 core-seconds,** in 4,560 jobs, from a warm cache. The planted bugs' seeds were fresh, and took 1,496. Seeds are [7% cheaper](sweep-speed.md) by tuning, and I infer that
fewer seals explain most of the rest. Two seeds failed in that run, so it is not one of three passes.
