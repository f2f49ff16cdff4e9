# What the check runs, before and after the queue

**Current.** The queue runs every test, seed and planted bug that 122d1224's Makefile would. One test had lost its direct I/O, and has it again.

2027-01-10. An independent review of [the queue](../decisions/testing/one-queue.md) and of [the retries of stale seeds](../decisions/testing/stale-seeds.md). It did not run the whole check.

## What runs

A script applied the old Makefile's rules to the present source, read the tests' names from the files, and compared them with `go run ./test/queue -list`. The two sets are equal.

| | by the old rules | in the queue |
| --- | --- | --- |
| Tests, examples with output, and fuzz tests with their corpora, in both modules | 2,397 | the same |
| With `-race -short`, and the same `GORACE` | 1,014 | the same |
| Tags `clients` and `browser` | 32 and 16 | the same |
| `lint`, `deploy/check`, `deploy/check-installs` | once each | the same |
| Plain and Kafka seeds, on 32 cores | 3,264 each | the same number. 64 of each come from the source, and not the commit |
| `--mistakes` and `--rescues` | 200 and none | 1,000 each |
| Every named state is reached | by the fixed plain seeds, from 2,000 up | the same, in their sum |
| Planted bugs | 508 | all of those, and more |
| The replicas' program | built by the tests | built once, with the same flags |
| Time limit in real time | 30 minutes for a package | 15 for a test |

Eleven tests of SeaweedFS and the ecosystem are in neither. The 24 names of tests that 122d1224 has and the present source lacks are each accounted for in the journal.

## Can a failure be swallowed?

This was judged by reading.

| case | what happens |
| --- | --- |
| A job matches no test, or a tag's pattern matches none | It fails. |
| A program cannot be compiled, or cannot list its tests | The check stops. |
| A test crashes, times out, is killed or exits with 0 | Its job fails. |
| A chunk fails or is interrupted | Its job fails, and so does the sum if the report is missing or has a failure. |
| A test skips itself | Nothing is said, as before. No skip newly applies: the two tests that skip under another scheduling policy are not run at idle priority. |
| All of a package's tests have a tag | It would have been left out in silence. No package is so today. **The queue now stops.** |

## What was weaker

- **`TestAllFiveKilledKeepEverything` ran on tmpfs,** where its direct and buffered cases are the same. It is on the disk again.
- Most other real clusters are on tmpfs by design, so fewer tests meet a real file system's syncs and alignment. About 290 jobs in real time still do.
- Each test has a process to itself, so the race detector no longer sees two tests of a package share a global. A race within one test or one replica is seen as before.
- The number of fixed seeds follows a container's limit on processors, and not `nproc`. Under 20 cores no sweep is large enough to be asked for every state, which was always so.

## Stale seeds and scenarios

A catch counts only if the same plan, seed and luck pass without the bug. All three are in the control's arguments, and in the key under which its result is kept. Any failure of the control disqualifies the run, whether it is the same failure or not.
That was seen to work: a draft of a scenario failed with no bug planted, each such seed was reported as catching none, and its bug was reported as having survived.

Two things are given up. A bug with a scenario no longer shows that drawn plans would find it, which `-drawn` still measures. And a control that fails under other luck is printed but fails no job, as with any seed beyond the sweep before.
