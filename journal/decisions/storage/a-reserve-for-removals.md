# A reserve for removals

**Current.** Full disks keep their last segment for removals. A deletion is taken, and appends resume, if the live entries that must be copied first fit there or are sparse.
If half of each segment is live they do not. 2027-01-10.

## The problem

Wholly full disks refused the deletions and trims that would free them (t-txn-2), a compaction waited silently (b-room-1), and a state could outgrow the room for its checkpoint (H1). Each had a marked test.
Five separate rules said who might write on a full disk: for offsets, rosters, users, aborts and packs. Groups could use seven eighths of *any* segment, the last too.
A user who had written its share could not delete it either, which nobody had noticed.

## Options

| option | why or why not |
| --- | --- |
| Let removals in, and change nothing else | [Tried before](../removal/removals-on-full-disks-undone.md). It reserved the checkpoints late, out of room that had been promised to other users. |
| A file of ballast, deleted on need | The program that filled the disk can take that room first, and every replica would have to agree when. Not built. |
| A third spare segment | It doubles what can be copied, for 64 MiB on each disk. But a leader could not count on it beside older followers. Not built. |
| With an archive, drop segments that `retain_mb` covers | It needs no deletion, but silently leaves the archive as the only copy of what the operator asked to keep. Not built. |
| **Claims on the two segments that are allocated when a disk is found full** | No new file, and no new room but the checkpoints'. |

## The rule

A write's *claim* is what it must leave of the room that the leader and a majority have allocated (`raft/claims.go`).

| write | leaves, in segments |
| --- | --- |
| offsets | 5/4 |
| rosters, shards, compactions | 9/8 |
| trims, erasures, retention's trims | 7/8 |
| deletions, aborts, changes of users | 3/16 |
| a collection's copy | 1/8, and a third of what it has written |

Groups get what they usually got before. After a burst that ends the open segment before the disks are known to be full, they now get nothing. Removals are charged to the share that a user's groups have.

## Checkpoints

Every replica reserves both files from its start, so the shares never counted on that room. A disk that cannot enlarge them is full, while half of the margin is still left. H1 had rejected that, since it stops a log that lives on reused files.
But the failure now makes the next drop delete its files, which gives the room. A burst that adds over 0.5 MiB and a sixteenth to the state before the failure is known could still outgrow them. That was not staged.

## What the tests and the simulator found

Each of these kept the disks full by itself, after the deletion had been taken.

- **With an archive** a collection waits for a restore point. That needs a record of the uploaded state and a sealed segment, and full disks wrote neither. They now give up the rest of the open segment once, before the copy.
- **A copy that could never fit used up the reserve.** An erasure's had begun before the disks filled, and left 80 KB of 240. Now only a copy whose estimate fits may use it (`CleanReport.CopyFits`).
- **The estimate took padding for live entries.** A segment of lone appends, of 4 KiB each, was judged to need 266 KB. When room is short, padding now counts as dead.
- **The estimate was too coarse.** It judges a sixteenth of the log at a time. When room is short it now looks only at the start (`steps` in `cleaner/room.go`), and at once, not after a minute.
  It then reads every frame, until it has found more than would fit. A sample of one batch in each segment had judged nine of them wrongly enough to use the reserve up.
- **Steps gave way to a sampling that was a minute off.** On real ext4 that other files had filled to the last block, the first deletion let appends resume in 0.8 s, and most later ones in 15 to over 46. They now give way only to one that is due (`TestFullDisksAreFreedAtOnceEveryTime`).

With the first two drafts 15 and 18 of 30 seeds of the two scenarios `deletion-on-full-disks*` failed. The scenarios were also given fewer other writers, since their live entries were as large as the reserve.
That hid room-2. With the usual three writers 19 of 40 seeds stay full, and 3 of 40 with an archive. `TestADeletionFreesFullDisksBesideThreeBusyWriters` runs them so, and is marked.

## On real file systems

Three replicas had ext4 volumes of 400 MB and segments of 8 MiB. In each round 60 MB went to a new topic, other files took every block, and appends ran until they were refused.
In 20 rounds of 20 the deletion was taken within 40 ms, and an append 0.3 to 2.4 s after it. stress-2, which stuck once in 17 rounds of another test, did not show. It was never traced, so its row stays.

## What is left

[An independent test](../../reviews/full-disks-under-test.md) found six more ways to stay full, which are fixed, and four that are not.

**A wrong guess:** that such steps could free any log, a segment at a time. Each collection copies again all that the last one copied. With a tenth of each segment live the room grows faster than that, and 100 segments were freed from a reserve of two.
With half live the second step gains nothing (room-2, `TestFullDisksAreFreedThoughHalfOfEachSegmentIsLive`). The cure is a pass that extends the old base. It must not drop a tombstone whose value that base still has.
That alone would not do. In the scenarios the old base, of 3.5 segments, lies at the very start of the log, so it must also be moved a segment at a time. Both need a base that lists packs of several passes, which is a new format.
A reserve as large as the base was considered instead. It would refuse appends on a disk that is half empty.

Under `delete_old` nothing is collected, so a deletion frees nothing. H90 is about a full archive, whose backlog no reserve on a disk can hold, and stays.
