# H1: full disks

The log can be shortened only by a record in the log. So a full disk must always keep room for that record, and take on nothing
that it cannot write, since the queue is in order.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| On XFS the runbook's cure stopped the cluster. | A restart allocated each segment again, and XFS refuses unless the whole range is free. | Room that a file has is not asked for. | `TestRoomThatAFileHasIsNotAskedForAgain` |
| A large append left no leader. | Its frame overran the file's reserved size, and blocked every vote behind it. | The leader ends the segment first, with an empty frame. | `TestALargeAppendDoesNotBlockTheCureOfFullDisks` |
| A burst did the same, with small segments. | The log outran the allocation that would have shown the disk to be full. | The leader decides no write until the next segment is allocated. | `TestABurstOfAppendsDoesNotUseUpTheReserve` |
| A follower stayed full. | Only a snapshot could tell it what was archived, and it had no room for one. | It drops on the word of the snapshot that it could not save, after the usual check of the archive. | `TestAFullFollowerDropsWhatASnapshotSaysIsArchived` |
| A group that rebalanced read nothing. | Rosters were refused like appends. | Groups may use the current segment, but never end it. | `TestGroupsGoOnWhileDisksAreFullAndLeaveRoomForTheCure` |

The cure was also run on real ext4 and XFS.

**Cost.** A segment that ends early leaves up to one append's size of its file unused. The leader waits if allocation is slower
than the log. Groups still stop once their share of the segment is used, which by default is some 12,000 changes. No format changed.

## A bug that the fix brought

The independent check's round `full` then paused for 5 to 8 s when the leader's disk was full and three others had room. The leader kept committing groups' offsets,
so on slow disks it looked loaded, and its refusals counted as answers. Load now excuses no leader whose disk is full. The row "full, and still saving groups' offsets"
of `TestHowLongALeaderIsTrusted` shows it.

## A test that failed now and then

`TestFullDisksRefuseAppendsAndGoOn` once found no leader after it killed the old one, on a tree from before these fixes. It had met the second row. Its probe of 500 KB,
in one frame with other writes, can overrun the file's spare 512 KiB, and a busy machine makes larger frames. With a probe of 1 MB, that tree
failed in the same way and with the same logs in 2 runs of 14. The present one passed 80 of 80.

## Still open

An append that is larger than a whole segment still overruns its file. Such appends exist only with `segment_mb` under 12.
`TestAnAppendLargerThanASegmentDoesNotBlockTheCureOfFullDisks` shows it, and is expected to fail. Two cures were weighed and not
built. To allocate 12 MB for every file would multiply the room that a small log takes. A ballast file, deleted at need, covers
one such frame and not several. The full cure is for followers to report the room that they have reserved, and for the leader to
propose within it. That would also cover followers whose disks fill well before the leader's, within one pulse, which the
leader's own reserve does not. An independent review showed that case (`TestABurstDoesNotUseUpTheReserveOfFollowersThatFillFirst`, expected to
fail). An earlier pulse would not cure it, since the burst is sealed before any follower has seen a frame of it.
