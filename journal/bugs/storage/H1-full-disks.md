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

Each line that these fixes rest on was undone in turn, and a test seen to fail. One had none, that which tells the monitor of the leader's full disk: the scenario `full-leader-on-slow-disks` now
fails without it. The leader's wait for its own next segment is also part of the rule below, so either alone will do.

## A test that failed now and then

`TestFullDisksRefuseAppendsAndGoOn` once found no leader after it killed the old one, on a tree from before these fixes. It had met the second row. Its probe of 500 KB,
in one frame with other writes, can overrun the file's spare 512 KiB, and a busy machine makes larger frames. With a probe of 1 MB, that tree
failed in the same way and with the same logs in 2 runs of 14. The present one passed 80 of 80.

## Room that only the leader had, or nobody

**How it showed.** With small segments the log stopped for good, in two ways. An append larger than a segment overran its file. And a burst used up the reserve of
followers whose disks filled before the leader's. Behind such a frame, a wide append also held up the refusals of all other writes.

**Cause.** The leader went by its own reserve, counted in segments, and heard that a follower was full only after the burst was sealed.

**Fix** (`raft/room.go`). Each pulse says what its disk has reserved, and a change is sent to the leader at once. The leader seals a write only where it and a majority have
room for the frame and for a segment besides. For a frame that no file would hold, it first asks them to widen the current file. A disk that cannot is full for as long as that is asked, so the append
is refused. A wide append begins only once its room is reserved.

A minority can still be sent frames that it cannot write. A drop now overtakes those in its queue (`Store.dropAhead`), and it reads what may be dropped from a snapshot even if
the spare checkpoint file is not free. To hold frames back from such a follower would have cost every laggard a round trip for each few segments.

**Tests.** `TestAnAppendLargerThanASegmentDoesNotBlockTheCureOfFullDisks`, `TestAnAppendLargerThanASegmentIsRefusedOnlyWithoutRoomForIt`,
`TestABurstDoesNotUseUpTheReserveOfFollowersThatFillFirst`, `TestAnAppendDoesNotTakeTheLastSpareSegment` and `TestAWideAppendHoldsUpNoWriteWhenTheDisksFill` fail without the leader's rule.
`TestAFollowerThatTookFramesWithoutRoomIsCured` and `TestADropOvertakesFramesThatFoundNoRoom` fail without the overtaking.

**Cost.** Three fields in `Pulse` (messages 7). At most two segments of writes are sealed for each round trip to a majority. An append larger than a segment waits for a round
trip and an allocation, and so do the writes behind it. If it is refused, those are too.

**Review.** An independent review found that this rule hid a leader's hung disk. An append larger than a file waited for the leader to widen one, so nothing was sealed, no flush was late,
and the leader went on answering probes. It now answers none while a majority has widened and it has not. The scenario `hung-leader-and-an-oversized-append` failed under 20 seeds of 20 before.

## Followers with smaller files

**How it showed.** By reading, and then in a test. While `segment_mb` differed, the leader's segments overran a follower's files, so that had reserved less than its pulse seemed to say.
A burst then took the room for the cure.

**Fix.** Each pulse gives the size of the sender's files. A follower allocates its own at the leader's size if that is larger, and is full for as long as it cannot. The leader counts no room in smaller files,
for appends or for groups. To end segments by the smallest size instead would have left most of each larger file unused, and filled those disks.

**Tests.** `TestABurstDoesNotUseUpTheReserveOfFollowersWithSmallerFiles` failed before. `TestALeaderWithLargerFilesLeavesFullFollowersTheirReserve` fails without either of the leader's two rules.

**Cost.** Four bytes in `Pulse` (messages 7), which its five flags pay for by sharing one. Such a follower's reserve is two of the leader's files, and a new leader's first write waits for those to be allocated.
If a majority cannot grow its files, the cure has only the rest of the current one: at least 512 KiB, for records of 4 KiB.

## No room for the first checkpoint

**How it showed.** On real ext4 and XFS, retention freed nothing if other files took every block in a new log's first 10 s.

**Cause.** Only segments before the checkpoint can be dropped, and the second checkpoint file was first allocated when it was written.

**Fix.** `tideline found` allocates that file, with 1 MiB more than the first state needs (`store.ReserveCheckpoint`). The simulator founds its disks without it.

**Tests.** `TestDisksThatFillBeforeTheirFirstCheckpointAreCured` and `TestFoundingReservesRoomForTheNextCheckpoint`. It was not tried again on a full real file system.

**Cost.** 1 MiB on each founder's disk. No format changed.

**Review.** An independent review found no harm, by reading: a real disk gives back a failed allocation, and asks for no room that a file has.

### A state that outgrew that reserve, or had none

**How it showed.** Retention still freed nothing if the state had grown by over 1 MiB before the disks filled, or if the replica had joined or been rebuilt, and so was never founded.

**Fix** (`Upkeep.reserveCheckpoint`). A running replica with `retain_mb` keeps the spare checkpoint file larger than its state, by 1 MiB and an eighth, and enlarges it when half of that is used.
It goes by the rows' charges, and asks only once the spare segments are allocated. The simulator's replicas do so only once their state has 0.5 MiB.

**Tests.** `TestDisksAreCuredThoughTheStateHasOutgrownItsReserve` and `TestARunningReplicaReservesRoomForItsFirstCheckpoint` fail without it.
In an independent review, three replicas on real ext4 and XFS had both files reserved, and went on dropping segments after other files had taken every block in their first 10 s.

**Cost.** That much more in each of the two files. No format changed.

## A full follower in a quiet log

**How it showed.** A follower with a full disk dropped nothing until the log had grown by some 256 MB more.

**Cause.** It takes no frames, so only a snapshot could tell it what is archived. It got one once it had fallen out of the leader's cache, and that is stretched for its sake.

A first fix was undone: the follower installed a snapshot after 30 s without room. It then took its backlog from the cache and the snapshot at once. The frames found no room,
the snapshot's manifest waited behind them, and `Store.dropAhead` cannot drop beyond the saved checkpoint. So it stayed full for good.

**Fix** (`upkeep/news.go`). After 20 s of a full disk it asks the leader for a snapshot, and only reads there what may be dropped. The usual check of the archive follows.
Until it has caught up it then takes only frames whose files it has allocated, so nothing holds up the checkpoints that free more.

**Tests.** `TestAFullFollowerDropsWhatIsArchivedWhileTheLogIsQuiet` failed before. `TestAFullFollowerCatchesUpOnMoreThanItHasRoomFor` fails without either half of the fix.

**Cost.** While such a follower stays full and the log moves, the leader sends it the state every 20 s, and 20 s less often for each 32 MiB of state. It catches up a few segments at a time.
No format changed, and a leader of an earlier release serves the request too.

**Review.** An independent review found no way for the snapshot to cost an entry, by reading. It is believed only while its history passes through all that the follower has applied. Nothing after the follower's own
checkpoint is dropped, and each segment is checked in the archive as before, unless the log has deleted it. The rounds `full` and `cure` held on real ext4. But one follower still stayed full:

### H23: a frame that ended a segment

**How it showed.** A replica restarted with a full disk, and its last frame had ended a segment and was never committed. It took no frame from the new leader, and dropped nothing.

**Cause.** A full store took frames only for the segments that it had allocated since its start. The leader's frame belonged in the one before those. The log's own end had room, so it asked for no snapshot either.

**Fix.** It also takes frames for earlier segments, whose files it has. `TestAFullReplicaGivesUpAFrameThatEndedASegment` failed before. It costs nothing.

## H22: more frames than can be dropped

**How it showed.** A follower whose disk filled during a burst stayed full, if its log was short. ae7ce19 does the same.

**Cause.** Before it knew that it was full, it queued more frames than all that lay before its saved checkpoint. The next checkpoint lay beyond them, so it could not overtake them as a drop does.

**Fix** (`Upkeep.couldOutrunDrops`). A follower with `retain_mb` takes frames only for allocated files, unless the segments before its saved checkpoint would make room for the longest queue: 128 MiB and up to five files.
The simulator's ordinary seeds leave it off, since each one with retention would change. `TestSeedsWithTheHostsCareForRoom` runs some with this rule, with the checkpoint's reserve, and with more full disks.

**Test.** `TestAFollowerIsCuredThoughItTookMoreFramesThanItCanDrop` failed before. On real XFS, a paused follower with a full disk and `retain_mb = 4` was sent 50 MB.
It stayed full before the fix. With it, it caught up in some 35 s, there and on ext4.

**Cost.** Such a follower catches up no faster than it allocates files. No format changed.

**Review.** An independent review saw the tests of H22 and H23 fail with their fixes undone. The other tests of full disks pass with this rule on too. But the rule broke promise 5 on disks that had room:

### H25: a rationed follower that a majority needs

**How it showed.** In the simulator, with `retain_mb = 8` and sites 150 ms apart, a majority needed a follower that lacked most of the leader's cache. Appends took over 5 s to resume, and 2.5 s without the rule.

**Cause.** The backlog came faster than files were allocated, and the follower dropped the rest of each window. So every three segments cost a resend and a round trip.

**Fix** (`raft/early.go`). It holds those messages until their files are there, which to the protocol is a delay in the network. It lets them go if the disk is full, or the leader is gone, has restarted or may have been reverted.
They are not in the disk's queue, so they hold up no checkpoint.

**Test.** `TestAFollowerWithAShortLogCatchesUpInTime` failed before, and appends now resume in 2.2 s.

**Cost.** Up to two windows of memory, 32 MiB, and one message. No format changed, and the ordinary seeds run as before.

## H24: a full relay

**How it showed.** A relay whose disk filled before it had copied the record of what is archived dropped nothing more, and copied nothing more.

**Cause.** A relay without room leaves its source, so it was sent neither frames nor a snapshot. It could also queue more frames than it had segments to drop, as in H22.

**Fix** (`raft/news.go`). After 20 s it asks a node that would do as its source for a snapshot, and only reads there what may be dropped, as a follower does. It too is rationed while its log is short.
It keeps its source while it waits for a file, and holds the frames that come early.

**Tests.** `TestAFullRelayDropsWhatIsArchived` and `TestAFullRelayWaitsForTheArchiveThroughARestart` fail without the request. It was also [run on full ext4 and XFS](H24-a-full-relay.md#on-real-file-systems).

**Cost.** While it stays full and the log moves, it is sent the state as often as a full follower. The request is a `SnapshotAck` of term 0, so no encoding changed.
An earlier release ignores it, and a relay that asks such a node stays full, as before, until that is upgraded.

## What was left

This was [fixed later](../../decisions/storage/a-reserve-for-removals.md#checkpoints), by the first of the two cures that are rejected here.

**A state that grows after the last block is gone** (`TestDisksAreCuredThoughTheStateGrowsAfterTheyFill`). Appends go on in the spare segments, and can outgrow the checkpoint's reserve there.
To refuse them whenever that reserve cannot be enlarged would stop a log that lives well on reused files, and then nothing would be dropped either. To give the checkpoint a spare segment's room
would take back what the leader has counted on for elections and for the cure.

**Review of the growing of files.** An independent review read it for changes of leader, restarts and allocations in flight, and found no fault. Each test fails with its rule undone. The simulator gives all replicas one size, so only those tests drive it.
