# What grows with the log, and what does not

2027-01-04

    go test ./test -run '^$' -bench . -benchtime 5x -timeout 30m

Measured on a 32-core VM **that other work kept at a load average of 30 to 100**. Times are therefore given as the range
over several runs, and are upper bounds. The counts of reads and bytes were the same in every run.

## Restart

One real process, from its start until it answers on its port. The page cache is warm, and the log bypasses it.

| log | to answer | peak resident memory | live heap after recovery |
| --- | --- | --- | --- |
| empty | 33-191 ms | 53-70 MB | 9 KB |
| 32,768 segments of one frame | 86-190 ms | 62-66 MB | 129 KB |
| 110 MB since the last checkpoint | 191-1,117 ms | 221-251 MB | 113 MB, which is the cache |

The number of segments costs nothing that shows in the process. The 120 KB is about what 40 streams' loose pointers take, and those
are bounded. What a restart does pay for is the log since the last checkpoint, at most 128 MB, and on this machine
that once took more than a second.

A first run showed 103 MB for the large log. The replica had an archive, and was uploading all of it with a 66 MB buffer
for each segment. That cost is real, but belongs to uploading and not to the log's length.

**Extrapolated:** real segments are 16,384 times larger. Recovery reads none but those after the checkpoint, and a
stream's roots in the state grow with the logarithm of its length. No 2 TB log was built.

## Reading one rare stream

Entries of 1,000 bytes among 40 busy streams, read from a replica that has just restarted.

| the stream | the log | disk reads | bytes read | time |
| --- | --- | --- | --- | --- |
| 200 entries | 32,000 | 201 | 215,965 | 14-186 ms |
| 200 | 256,000 | 201 | 215,909 | 14-58 ms |
| 200 | 2,048,000 | 201 | 216,053 | 28-120 ms |
| 2,000 | 256,000 | 2,017 | 2,174,117 | 428-1,226 ms |

One read for each entry and one for each 128, whatever the log's size. The bytes are those asked for; the device reads
whole blocks. **Extrapolated:** the same counts at 2 TB.

A start with a state of over 16 MB may replay three times as much, since such a state is checkpointed less often.

## Catching up beside live traffic

`workloads/rejoin.toml` with other rates, on five 8-core VMs: a follower is dead for 10 s. A VM there receives about
250 MB/s in all. One run each, and only the first was audited, since we stopped the others while they read the log back.

| entries a second | gap | filled in | against the live rate | snapshots | p99 of single seconds, before and during |
| --- | --- | --- | --- | --- | --- |
| 50,000 | 613 MiB | 3.5 s | 3.3 times | 1 | 16-26 ms, 16-22 ms |
| 100,000 | 1,154 MiB | 8.0 s | 1.3 times | 1 | 20-102 ms, 26-136 ms |
| 150,000 | 1,711 MiB | 17 s, the last 8 with no load | under 1 | 1 | 80-700 ms with one dead, rising to 6 s |

**The aim of three times is met at 50,000 a second and not above,** where it would need more than the link has. At
150,000 that network has nothing to spare, and the live traffic suffered. On one machine `catchup.toml` fills 1,001 MiB
in 2.8 s. There all five share a disk, and with `rejoin.toml` the p99 rose by 1.2, 1.8, 11 and 22 times in four runs.

Filling used to take its fixed share whatever the link could carry. It then crowded out the follower's own live tail, which
left the cache, and there was another snapshot and another gap: two at 100,000 a second in two runs of three, and four or
more at 150,000. Now it slows to 25 MiB/s while the tail is a heartbeat late. In the one run where the old way was
lucky it was faster, 6.3 s.

## Replaying from a distant archive

`BenchmarkReplayFromS3`: 180,000 entries of 1,000 bytes that only an S3 server has, 20 ms away. Three runs on a busy VM.

| the reader follows | before | now, entries a second |
| --- | --- | --- |
| everything | 67,000 (one run) | 99,000-103,000 |
| one stream of 40 | **failed:** timed out | 3,300-3,700 |
| one entry in 400 | not reached | 1,500-1,600 |

A turn of a read fetched a megabyte of its stream, one request after another: a thousand round trips, where its reader
waits for five hundred. A directory answers too fast to show that. Now sixteen requests go at once, gaps of 128 KiB are
read through, and a read begins with 32 batches and doubles that only while its turns are short. A cache of whole archived
blocks in the host would serve more readers, but the upload's check and the scrub would have to go round it.

A reader of everything gets one window, 4 MiB, for each round trip or two. **That is less than Harrowgate writes,** so
such a reader must split the archived indexes among several reads if it is to catch up.

## A million streams and a million client IDs

The tables have since been replaced: see [many-streams.md](../decisions/state/many-streams.md).

The state is 66 MB encoded. These were measured with the VM otherwise idle.

| | rows made at once | rows left packed |
| --- | --- | --- |
| memory after a restart | 394 MB | 84 MB, growing to the same as rows are used |
| a checkpoint, in a job | 0.28 s | 0.17 s |
| a restart, until it answers | 2.4 s | 0.8 s |
| an empty replica has the state | 4.5 s | 1.1-2.2 s |
| appends resume, though one of just three must restart, wait out the grace period and join | not measured | 2.4 and 3.1 s, each the longest of four |

Decoding made two million rows and two maps, and on this VM the first touch of their memory cost more than the work. A
decoded table now keeps its pages of 64 rows as the bytes that they came in, checked, with eight bytes a row to find them
by. A page is made when one of its rows is first wanted, and one that never is goes into the next checkpoint as it stands.
The work is only put off: a replica whose streams are all busy does it in its first seconds, a page at a time.

We did not let a follower acknowledge before it has the state, though that would bound the join whatever its size. It
could then hold the only good log and be unable to lead. So the time still grows with the state, and streams with long
histories have larger rows than these. What is left is mostly the first touch of 130 MB on the receiver.

## Two bugs that the tests on real processes found

- **The scrub never came round.** A pass ended at the end of the log, which under load moves faster than the scrub's
  10 MB/s, so damage behind it was not found in two minutes. A pass now ends where the log ended when it began. At that
  pace one pass over 2 TB takes 2.4 days, and at full load segments are dropped before most of them have been read.
- **A hung archive was silent.** Its calls give up after 15 s and a client after at most 12 s, so a reader only ever
  heard that a replica had not answered. The code also let eight such reads take every job that reads the disk. Reads
  of the archive now have their own lane, and are told when it has been silent for four times as long as it lately took.
