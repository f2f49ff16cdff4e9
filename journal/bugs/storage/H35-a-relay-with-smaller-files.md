# H35: a relay with smaller files stayed full

**How it showed.** On real ext4 and XFS, a relay with `retain_mb = 16` and a nearly full volume was sent a backlog of 50 MB. It stored nothing more until it was restarted.
The replicas' segments were of 8 MB and its own files for 2, since `segment_mb` follows `retain_mb` by default.

**Cause.** A relay with a short log takes frames only for files that it has allocated. But the leader decides where segments end, and tells only its followers how large their files must be.
So the frames overran the relay's files, found no room, and held up the checkpoint that would have freed some, as in [H22](H1-full-disks.md#h22-more-frames-than-can-be-dropped).

**Fix** (`Store.HasRoomFor`). Such a relay, or a full one, first grows the file to hold the frame, and one file's worth besides. It holds the frames meanwhile, as for a new file.
If the file cannot grow, the disk is full in the usual way, with nothing queued. That covers an append larger than a file too.

**Test.** `TestARelayWithSmallerFilesIsCuredAfterABurst` fails without it. On both real file systems the relay then caught up within 3 s.

**Cost.** Such a relay waits for an allocation each time it has written a file's worth. No format changed.

**Review.** An independent review found no fault. In 96 runs in virtual time, a nearly full relay with files of one, a half or an eighth of a segment was sent appends of up to one and a half.
In half of them it lost power while a file grew, or just after. It caught up each time, and gave every entry.
