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
whole blocks. **Extrapolated:** the same counts at 2 TB. The reads are made one after another, so from S3 each entry
costs a round trip.

## A million streams and a million client IDs

The state is 66 MB encoded and 394 MB in memory.

| | |
| --- | --- |
| a checkpoint | 0.7-0.8 s in a job, and 0.15-0.23 ms on the replica's thread |
| a restart, until it answers | 2.0-3.1 s (3.7 s before the change below) |
| an empty replica has the state | 3.0-5.0 s (10.7 s before) |

Two thirds of decoding was growing two maps. Making each at its full size, after its rows, took decoding from 3.8-4.1 s
to 1.2-1.4 s in alternating runs.

**This is too close to promise 5.** When a majority needs a survivor that is far behind, the join comes after an election
that may have waited 1.2 s. At these limits, on a machine this busy, that can pass 5 seconds. It has not been measured
on a quiet one. The leader also throws its encoded snapshot away if the receiver is out of touch for a moment.

## Two bugs that the tests on real processes found

- **The scrub never came round.** A pass ended at the end of the log, which under load moves faster than the scrub's
  10 MB/s, so damage behind it was not found in two minutes. A pass now ends where the log ended when it began. At that
  pace one pass over 2 TB takes 2.4 days, and at full load segments are dropped before most of them have been read.
- **A hung archive was silent.** Its calls give up after 15 s and a client after at most 12 s, so a reader only ever
  heard that a replica had not answered. The code also let eight such reads take every job that reads the disk. Reads
  of the archive now have their own lane, and are told when it has been silent for four times as long as it lately took.
