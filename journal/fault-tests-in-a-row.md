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
One test failed once, and [the test was wrong](H37-a-test-that-left-a-peers-bytes-unread.md). `test/cost` passed its one run, starved in the same way, at `a0e6ab5`.

This does not explain the single earlier failures of `TestReplaceEveryMember`, `test/cost` and `TestClientPython`. The last was not run again.
