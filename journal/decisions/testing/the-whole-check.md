# How `make test` is laid out

**Superseded** by [one queue](one-queue.md). The parts ran in two lanes of real tests, with all else at idle priority beneath them.

2027-01-04

Its parts had only ever been run alone, on a machine where programs had been installed by hand. `test/need` now installs
or names each of those first.

**The parts run one after another.** Side by side they would finish no sooner, since the long ones each fill the machine,
and a sweep would starve the tests that have 5 seconds to keep. On a 32-core VM that other work kept at a load average
of 50 to 110, with warm download caches:

| tools, lint, deploy | unit | race | sweep | mutant-replay, with 35 stale seeds | clients, browser |
| --- | --- | --- | --- | --- | --- |
| 0.5 min | 2 min | 4 min | 4.5 min | 3 min | 1.5 min |

**On two shared cores** `unit` took 9 minutes, and its tests on real processes passed. Under the race detector, with two
clusters at once, `./test` took 14 minutes and three tests failed; one resumed after 5.4 s. `race` then ran one cluster for
every two cores, until a review found that less strict. It is back at one for each core, and has not been run on two since.

**A test that asserted a speed.** Under the race detector and a load average over 100, `TestFullDisksRefuseAppendsAndGoOn` once
ran out of its probe's 2 s. With 150 busy loops on its six cores it did so in 2 runs of 8: the append was refused, truthfully,
as "the leader has not answered". Such a call is now made again, and the test passed 8 of 8 beside 100 such loops. The
refusal that names the disks must instead come without any timeout.

**The race step on 32 cores,** once relays and deputies had landed, failed twice: writers resumed after 5.6 to 8.9 s in four
different tests. A third of the machine's working time was page faults, because the detector maps its records afresh for each
large buffer. With `clear_shadow_mmap_threshold` raised, and no test changed, the longest was 1.7 s in one run.

**Still open from those runs.** `TestFullDisksRefuseAppendsAndGoOn` failed in one, perhaps as above: its reason was not kept. A Kafka
writer in `assay` once paused for 5.9 s, from before its first append. `TestReadersMoveToRelaysAndBack` once never saw its
readers spread evenly. It counted a node's own sessions while a closing connection could be among them, and now takes the
least of six counts, but that this was the cause has not been shown.

**Later,** the check had grown to 31 minutes, and a few long packages left most cores idle. The parts that have no real time to keep now run
[side by side](../../reviews/changed-tests.md#parts-of-make-test-side-by-side). The tests that have 5 seconds to keep still get the machine to themselves.

**Later still** it took 32 minutes, of which `internal/core/replica` under the race detector took 17, on one core. No test's workload, limit, seed or count was changed:

- The tests of `internal/core/replica`, and the rest of those of `internal/tools/perf`, run in parallel. Each builds a cluster of its own in virtual time, and none reads a real clock or measures the process.
- The linters, the check of `deploy/`, and the compiling of the tests on real processes run beside the sweep, and so do the planted bugs. So does `test/cost`, which counts work and times nothing.
- When the benchmark's tests end, the other jobs get their eight cores.

## On spare cycles

It still took 27 to 32 minutes. For half of that the tests on real processes had the machine to themselves, and used a fifth of it. The rest is about 25,000 core-seconds, of which the 6,400 seeds are 14,000.

| option | by itself | |
| --- | --- | --- |
| Tune the simulator's hot spots | No function has 5%. | not done |
| Profile-guided optimization | 25.3 core-seconds for 12 seeds, against 24.9 | dropped |
| Huge pages for a worker's heap | 24.9 against 27.9 | kept |
| 12 or 120 MiB of garbage between collections, for 48 | 26.2 and 24.2 | dropped |
| Scenarios in workers' processes | not measured apart | kept |
| Two lanes of real tests, on 8 and 24 cores, and all else at idle priority beneath them | Beside a load average of 100 to 190 the lanes took 712 and 898 s, and passed. | kept |

Each is one run, side by side on a busy machine. **The wrong guess** was the first one above, that a sweep would starve the tests in real time. Under `SCHED_IDLE` it yields at once.
