# Why an archive on the logs' disk shows in the tail

2027-01-08.

**The problem.** With uploads off, an independent review's prototype went from an append p99 of 52-80 ms to 12.5. The benchmark's archive is a directory on the replicas' disk.

**It is the disk, and not the processors.** harrowgate.toml for 8 s, in turn, on one 32-core machine, at 078af867. Cells are the p99 of an append and of the log's write, in ms.

| | | | |
| --- | --- | --- | --- |
| no uploads | 48, 8 | 51, 11 | collapsed, with 2.5 cores stolen by the host |
| the archive in memory | 61, 11 | 59, 11 | 187, 11 |
| the archive on the logs' disk | 93, 90 | 187, 64 | 199, 32 |

So hashing, copying and which follower does the work cost about 10 ms of an overloaded 50 at most. The page cache plays no part: the archive's files are written and read directly.

**A wrong conclusion.** A small program wrote five logs at 175 MB/s each, beside the archive's bytes in fixed steps of 128 or 256 KiB. The third copy's p99 was 2.3 ms, in the quiet runs, whatever the archive did:
fresh or used blocks, allocated first or not, paced or not, and read back up to six times. I concluded that the disk was innocent. But steps of 1 MiB gave 2.3 to 5, which was the clue.

**A cause.** The same program was given the real archive and turnstile. The p99 in ms, for 2 s each, on a busy machine:

| beside the logs | steps that grow | reads of 256 KiB |
| --- | --- | --- |
| nothing | 4.1 to 7.2 | 2.6 |
| three small objects a segment, with their renames and syncs | 2.8, 7.1 | |
| segments written | 2.6, 2.8, 5.7, 11.9 | 2.6, 5.8 |
| and read back in turn | 5.2, 6.6, 7.6 | 5.6, 5.6, 6.6 |
| and read back in eight lanes | 26 to 45, in seven runs | 6.0, 6.6, 83 |

An archive's read sized each step to keep up 500 MB/s, so one that had waited at the turnstile came back with up to 4 MiB, which made the others wait in their turn. It takes only more readers than places.
[Parallel uploads](../decisions/archive/parallel-uploads.md) made that the rule. Before them it needed uploads and checks to coincide, which is my guess for the review's figures.

**Chosen.** Reads keep to 256 KiB. Every byte is still read back, twice. The one run of 83 ms is unexplained.

**That is one cause, and not the cure.** With the [scheduler](../decisions/storage/disk-scheduler.md), whose steps are all of 256 KiB, the whole benchmark's log write still had a p99 of 45 to 64 ms, on a noisy host.
The rest is the device: with no Tideline, one stream of fresh blocks beside 12 GB of logs halves its rate after 12 to 16 s, as that page shows. The small program's logs took under 4 GB, and it never met that.
A directory archive needs a device of its own.

**A runaway, once segments are dropped.** All of the runs above ended before that. One replica reads each segment back before a drop, and the others took over after 1.2 to 5 s. So an overloaded device got five
readers in place of one. They now wait up to 10 s for a replica that has lately read a segment nearby. With a mock at 12 MB/s a request and 55 s of load, one run each, the store served 152 segments
for 29 uploads and 22 drops before, and 83 for 29 and 25 after. The rule applies only to segments of 8 MiB or more, which no drawn seed has, so `TestOneFollowerReadsEachSegmentBackFromASlowArchive` holds it. It did not stop the benchmark's collapse on such a device.
