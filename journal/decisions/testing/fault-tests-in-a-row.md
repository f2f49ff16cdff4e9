# The fault tests, 20 times in a row

2027-01-05

These tests have failed now and then, or assumed that the leader stays. Each was run with `-count 20`, plain and with `-race -short` as in the Makefile.
None failed, and none was run a second time. Up to four clusters shared four cores of a busy machine, where `make test` has a core for each cluster and gives `assay` the whole machine.

| test | plain, at `b99f049` | under the race detector |
| --- | --- | --- |
| `TestDefaultFranzGoLeavesAFrozenReplica` | 20 | 20 at `b99f049` |
| `TestPromisesHoldOnOneMachine` | 20 | 20 at `b99f049` |
| `TestReplaceEveryMember` | 20 | 20 at `a0e6ab5` |
| `TestBadBatchesNeverReachTheLog`, `TestThreeThousandGroupsMoveToANewLeader` | 20 each | 20 each at `a0e6ab5` |
| `TestTheLeaderSteersFetchesToFollowers`, `TestFetchesAreSteeredToRelays` | 20 each | 20 each at `a0e6ab5` |
| the four tests of `test/security/kafka_test.go` that call `direct` | 20 each | 20 each at `a0e6ab5` |

The packages of the Makefile's `timed` group were run at `b99f049`, shuffled, at the lowest priority beside those clusters: ten times plain, and three times under the race detector.
One test failed once, and [the test was wrong](../../bugs/testing/H37-a-test-that-left-a-peers-bytes-unread.md). `test/cost` passed its one run, starved in the same way, at `a0e6ab5`.

This does not explain the single earlier failures of `TestReplaceEveryMember`, `test/cost` and `TestClientPython`. The last was not run again.

## Two HTTP tests on a crowded machine

Two tests failed under `-race -short` in a full check of `4da1907`, which shared the machine with a sweep and other tests.
Both were then run with the Makefile's flags at `e42393b` and at `9dc76e3`. With eight cores for two clusters, each passed 5 times of 5 at each commit, and no pause was over 1.0 s.
For the table, 24 clusters shared 16 cores of a busy machine. The first two columns ran at the same time on the same cores, as did 20 runs of the third.

| | `e42393b` | `9dc76e3` | `9dc76e3` with the fix of H54 |
| --- | --- | --- | --- |
| `TestHTTPKeepsThePromisesWhileLeadersAreKilled` failed | 1 of 38 | 3 of 38 | 0 of 56 |
| its pauses of over 2 s | 16 of 114 | 18 of 114 | 0 of 168 |
| its longest pause | 6.3 s | 5.6 s | 1.5 s |
| `TestHTTPRefusesBadRequestsBeforeTheLog` failed | 1 of 38 | 2 of 38 | 0 of 56 |
| elections that made it send the largest append again | 10 | 12 | 15 |

So both fail at the release too, and these counts show no regression. They are too few to rule out a small one. In the first, [the test was wrong](../../bugs/testing/H54-a-test-timed-its-own-validation.md).

**The second is not fixed,** and H54 has no bearing on it. It excuses an unknown outcome of an 8 MiB append without an ID only if there was an election. In the failed check two tries were excused.
During the third, two followers stood against the leader as too slow, the term stayed, and the answer was unknown.
Probably the proxy's wait ran out, which for that size is 1.9 s and an allowance. That wait is as at `e42393b`. This is inferred from the code: the answer says that the leader was lost, whatever put the append in doubt.

A low priority did not keep the sweep out of the way. With `kernel.sched_autogroup_enabled`, `nice` ranks a process only among those that share its `setsid` group.
A loop at nice 19 in a group of its own took 2.9 s of a core's 3 s from a loop at nice 0. Keep other work off the machine during `make test`.
