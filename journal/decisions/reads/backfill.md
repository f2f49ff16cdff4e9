# Rebuilding from the archive beside live traffic

2027-01-04

    tideline bench workloads/backfill.toml

The targets are an append p99 of 10 ms, a full replay at four times the live rate, and 400 readers of three streams level
within 5 s. The benchmark had no figure for the last two, so it now reports each replaying group's *catch-up* time.

## Where the time goes

In the performance model, with a log of a million entries and an archive as quick as a local disk, the replays came level in
0.85 s, which is 13 times the live rate, and the 400 in 0.5 s. The model has no turnstile. So the feed's own pipeline is not the limit,
and real runs are bound by the three places at the turnstile, and by how long each step takes on a disk that five replicas and
the archive share. Two costs stood out for the 400.

- The archive was hashed in blocks of 64 KiB, so an entry of 800 bytes cost 64 KiB of reading and hashing.
- Each such read held one of the three places.

Single real runs, on a 32-core machine whose host took a sixth to a fifth of it. Its append p99 was 180 ms or more in all of them, and no replay came level.

| | of the 400, level within 11 s |
| --- | --- |
| as it was | 12 |
| blocks of 8 KiB | 71 |
| and a lone replay reads ahead as a convoy does | 117 |
| and six places | 225 |

More places would lengthen the queue that the log's writes wait behind, so instead a read of up to 32 KiB takes a quarter of a
place. Blocks are 16 KiB. With 8 KiB a segment's list of hashes is 256 KiB, which a reader of a rare stream must fetch for each entry.
Reading ahead for a lone replay gained 5% in the model and nothing in a real run under light load, and was not kept.

One run each of the file itself, cut to 26 s, before and after this page's changes. The host took less from the second (59 s of processor time against 165),
so part of the gain may be its. **All three targets are still missed.**

| | before | after |
| --- | --- | --- |
| of the 400, level within 11 s | 166 | 398; half within 3.3 s, and 99% within 8.7 |
| the two replays | 1.6 times the live rate, and neither level in 21 s | 2.7 times; one level after 19 s |
| append p99 | 85 ms | 72 ms |

## A convoy that went back for nobody

With the model's object store (20 ms a request), both replays stopped dead when the 400 began. The convoy counted the replays' own
demand as a reason to go back to the start for the light readers, and the replays then waited for it. A scan must now pay for itself
where it starts. A lane whose reads have waited long also gets more jobs.

## Not done

From that object store a replay still only just keeps up with the log, at 165 MB/s, and few of the 400 come level in 5 s. A turn walks
the index one block at a time, and each block is a round trip. The model also makes a job's requests one after another, where the host makes 16 at once.
