# Letting removals free wholly full disks was tried, and undone

2027-01-09. t-txn-2 and b-room-1 were **fixed** later, by [a reserve for removals](../../decisions/storage/a-reserve-for-removals.md).

5bda1ac1 let deletions, trims and small compactions use room that appends may not. Its own tests passed, and its journal entries are in that commit.
With it, three tests of one user's share of the disks failed in `internal/core/replica`: of 15.7 MB she left the others as little as 0.8, where a ninth is promised.
That is worse than the outage that it cured, which a little room ends. So it was undone. A second attempt should run `disk_share_test.go` first.
