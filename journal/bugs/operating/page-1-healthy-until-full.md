# The page said "Healthy" until the disks were full (page-1, page-3 to page-6, page-8)

**Current.** Each node works out how long its free room will last, and the page, `status` and an alert warn an hour ahead.

2027-01-10. Found at 122d1224 by an independent test in Chromium: `dev` on a tmpfs of 1,900 MB was green at 87% full, and refused appends 25 MB later under "No majority".

## What to warn by

Weighed on paper. Only the last was built.

| option | why not |
| --- | --- |
| A share of the disk, such as 85% | A log that `retain_mb` holds at 90% would warn for ever, and at 175 MB/s the last 15% of 2 TB is half an hour. |
| The log's own growth | Five replicas and an archive on one disk fill it six times as fast as any one log grows. That was the reported case. |
| One fixed window | Ten minutes hide a flood of twenty seconds. Thirty seconds take each new 64 MiB file of a slow log for 2 MB/s. |
| Only Prometheus's `predict_linear` | The page and `status` would still be wrong. It is kept for the day-ahead alert. |
| **The fastest fall from any sample of the last hour until now, if over two files** | A flood shows at once and then fades as 1/t, and a leak shows too. |

The log's own growth is subtracted while retention keeps up and the rest of `retain_mb` fits. Otherwise a healthy new cluster would warn in the hour before it reached its limit.
A topic's own retention is not foreseen, so the forecast says "at this pace".

A disk used to be measured only as the log grew or while it was short. It now is every second, at one `statfs`, so that other programs' files are seen.

**A consequence for tests.** On a disk that other tests are filling, the warning is true. So the browser's tests have each node claim a fixed room.

## Room that is taken once

2027-01-10. [An independent test](../../reviews/logins-clocks-and-disks.md) founded three replicas with `prewarm`, which `init` turns on, and `retain_mb = 300`, each on a tmpfs of 500 MB.
Before any append, `status` said "disk full in 1s". A new voter and a new relay said the same. Only the log's length had been subtracted from the fall, and neither prewarming nor filling in changes that.
The test of whether `retain_mb` fits also took the prewarmed files for lost room, so the log's first growth raised the alarm again.

| option | verdict |
| --- | --- |
| Forget the samples while either goes on | Not built. A slow log prewarms a file for each that it fills, and a rebuild takes hours, so a true fall would be hidden. |
| Subtract all that was ever prewarmed | Not built. It hides that slow log's growth too. |
| **Follow the free room, plus the files ahead of the log, less the gaps behind it** | Neither kind of work changes that sum. Gaps that do not fit are not subtracted, so such a fill still warns. |

The free room is up to a second older than the other two figures, which at 1 GB/s would pass for a fall. So a sample takes the least allowance of three observations. A leap to a snapshot clears the samples.
The first attempt counted only prewarmed files. The spare segments are allocated just after the first measurement, and use up the whole allowance for noise, so they count too.
`TestADiskWithRoomForItsRetentionIsNeverSaidToBeFilling` fails without either half of the fix.

## The other figures

| bug | cause | fix |
| --- | --- | --- |
| 3 | Groups were sorted and cut before their unbegun partitions were counted, since that visited every partition for every group. | Each topic's entries are summed once, and a group subtracts the partitions that it has begun. |
| 4 | Deleted streams take up room in a page of a listing, and the page took an empty one for the end. | The node passes over up to 64 empty pages, and the page says so if there are more. |
| 5 | The archive's line was drawn only while there was a leader. A stall at a follower was never shown. | It is drawn from all replicas, and a stall changes the verdict. |
| 6 | The first two overviews were a few milliseconds apart. | They are a whole pause apart. |
| 8 | A cursor keeps only a digest of its streams, so no node can say that its job is stuck. | The page reads at a cursor that has not moved, and says what it finds: that the entry there is gone. |
