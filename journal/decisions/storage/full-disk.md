# Make the cure for a full disk work

2027-01-04

## The problem

The runbook says to lower `retain_mb` and restart. An independent review did that on five real ext4 volumes of 1.2 GB, and
the cluster went on refusing appends. There were two causes, and looking for them showed two more.

1. **Dropped files were recycled.** They were deleted only if the store knew that the disk was full, and just after a
   restart it does not. Five empty files then sat behind a spare segment that could never be allocated.
2. **Retention divided by the present segment size,** which itself follows `retain_mb`. So any value up to 512 kept eight
   segments. The opposite case is worse: raise the segment size with `delete_old`, and a test kept 1 old segment of the 16
   that were asked for.
3. A failed `fallocate` keeps what it got on ext4, so nothing at all was left for a checkpoint.
4. Files of 64 MiB would be recycled for ever as segments of 2 MiB.

## What was chosen

**Decide between recycling and deleting only once the spare segments are known to fit, or not to.** Any write that finds no
room also makes the next removal delete. The alternative was to delete recycled files when room runs out. That also
frees a directory which is stuck already, but it removes files *ahead* of the log: a snapshot can move the log there while the
job runs, and on a damaged disk they may hold the only copy of some entries. I did not build it.

**The state records each sealed segment's size,** for the last 65,536. Asking the file system would have needed no new state,
but files are allocated ahead and recycled, so their sizes overstate the log, and `delete_old` would delete too much.

A failed allocation is now truncated back, and a file over twice the wanted size is deleted.

## Results

Five replicas on 1.2 GB ext4 volumes, filled, then restarted one at a time. One run for each row.

| archive configured | `retain_mb` | before | after |
| --- | --- | --- | --- |
| from the start | 640 | refused; all five full, with 0 MB free | resumed; 292 MB free (two runs) |
| after filling | 640 | resumed; 34 MB free (the review saw two replicas stay full) | resumed; 34 to 292 MB free |
| from the start | 128 | resumed; 7 segments dropped, 65 MB free | resumed; 13 dropped, 856 MB free |

That needs root, so `make test` has the same cases on the simulated disk (`internal/core/storage/store/full_test.go`).
