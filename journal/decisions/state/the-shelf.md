# Producers, client IDs and offsets in the files of rows

2027-01-08

**The problem.** Only streams and named client IDs [left memory](cold-rows.md). Harrowgate's 2,000 Kafka producers on 500 partitions can take two thirds of the 179 MB that one user
has for the rest, so a second such fleet was refused until the first had been idle for six minutes. Room was then made by forgetting. A forgotten producer's retries are judged by dates and by counts of failures,
and [one doubled batch](../kafka/kafka-rows.md#two-doubled-batches-that-were-not-the-rows-fault) was ruled out only because a count lapses after five minutes and a row after six.

## The decisions

- **A row that would have expired is shelved instead.** It becomes the content of a row among the streams', so flushing, merging, repair, the archive and rescues needed nothing new.
- **A busy row pays nothing.** A planned shelving leaves an empty planned row, so the usual path passes the batch over as it does any unknown producer's. Only then is it sifted.
  A producer or ID with a higher number than any that was ever shelved needs no search, which covers nearly every new one.
- **Minutes, and not seconds.** At 150,000 a second, Harrowgate's rarest pairs are used about once a minute. To shelve after 21 s, as for named IDs, would make those wait for a disk and a commit.
  So that is done only for a user who has a fifth of its room left. This was reasoned, and not timed both ways.
- **Reading a group's offsets loads nothing,** so that a monitor's listing does not bring every group back. A change of members needs no offsets, so it still works on full disks.

| how long a producer is kept | |
| --- | --- |
| a day, as before | Simple, but every daily job would still meet the heuristics |
| for ever | The only choice that needs no guard at all. But each restart of Harrowgate's fleet would take 120 MB of every disk for good |
| **until its user has taken half of its share of a pool of 4 GiB, and at least a day** | Chosen. That is some 15 million pairs of producer and partition. The pool is apart from the streams', so dead producers never keep a stream from beginning |

So the five-minute guard and the rest of `doubts.go` remain, for what older releases forgot and for a user who passes that bound. Nobody else meets them.

## Rows can now leave the files

A row that comes back leaves a tombstone, and a merge that takes in the oldest run drops those. A merge gives up its inputs a file at a time. So the file with a tombstone can go while an older one,
which has the row that it hid, is still needed for later names. A search therefore skips the inputs for any name that the merge has passed.

Streams that have ended do not use this. [Their names must stay](streams-that-end.md), or a stale condition on offset 0 would pass.

## Not built

- Idempotency keys stay in memory, since each new one would need a search. So do cursors, transactional IDs, members, and groups with over 64 KiB of offsets.
- A row that comes back waits for its load to commit, where a stream's does not. That is one more round trip after a long quiet.
