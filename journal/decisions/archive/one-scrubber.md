# One scrubber, and the word that a disk may go

2027-01-08. Ends L62, L66, L70, W20 and H67.

## The problem

An archived object can rot while an old disk has its last good copy. [L62's fix](../../bugs/archive/L62-new-replicas-passed-over-a-damaged-object.md) made a *new* replica find out by a search what its peers held,
and read that back before it was whole. It took five more fixes (H66, L67 to L70), and two expected failures were left, which pull against each other. L62's wanted the new replica to wait for what
a silent member might hold. H67's wanted it not to wait for damage that nobody could mend. `member remove` read nothing back, and nothing read the states at all.

The mistake was to let one signal, "the new replica is whole", mean two things: that it may vote, and that the old disk may be destroyed. Only the second depends on the archive.

## The design

The leader commits one small record, `wire.Scrub`: each member's oldest segment, what is left to read for each disk, two patrols' positions, up to 64 damaged stretches, and the latest state's hash.
A dead member's range is then known without asking it. Followers do the reading. No replica and no change of members waits for any of it.

| question | chosen | not chosen, and why (by reasoning, unless a number is given) |
| --- | --- | --- |
| What the log holds | The whole record in each command. The state only stores it. | Events that the state folds, such as "a removal opens a range". Replicas that upgrade from different checkpoints replay different old frames, and their states would differ, which is W20 again. |
| When a drop is recorded | In the frame of the next `ArchivedSegment`. Only a *lower* oldest segment gets its own frame. | A frame for each. With segments of four frames, five replicas' records fill a segment, which causes five more drops. |
| How the old replica mends | The reading begins when its heir is added. Once removed, it compares its disk with the archive before it exits. `tideline mend` does that for a dead one. | Keeping it a member until the reading ends. A shared seat needs both holders, so a dead one would cost the new voter its vote. Letting it talk to peers after its removal would trust a key that may be stolen. |
| A damaged state | Upload a later one, twice. Only the latest is guarded. | Keeping every state's hash, which grows with the archive. A later state serves wherever an earlier one does, once its segment is archived. |
| More damage than fits | A disk's sweep stops until some is mended. | Merging stretches, which would offer sound segments to `give-up`. |
| The patrol | Two, so that what a disk can still mend does not queue behind a year of what none can. | One from the oldest segment. |

A replica that is emptied in place reports that it passed segments over. Those that another disk still has are then read back at once, since that disk may be emptied next.

## Pace

These are computed, for 100 ms and 80 MB/s a request and segments of 64 MiB. None is measured.

| | before | now |
| --- | --- | --- |
| one segment: 16 reads of 4 MiB, and 3 small ones | 2.7 s | the same |
| segments in flight for a disk | 4, on the new replica, which did not vote meanwhile | 16, over the followers |
| 2 TB | 5.7 hours, or never for `member remove` | 85 minutes, at 390 MB/s |
| routine pace | 1 MiB/s on each replica, each from a random place, and forgotten at a restart | 5 MB/s for each patrol, rising so that a pass takes at most 30 days, up to 170 MB/s (435 TB) |

**The pace, revisited.** All of this is computed. 170 MB/s is less than Harrowgate's log grows by, so the limit is now 335, with 16 segments in flight. That is 30 days up to 870 TB, and just over half of the archive's age beyond.
A year's archive in 30 days would take 2.2 GB/s. A disk's own scrub read 10 MB/s at any size. Its steps now grow so that a pass takes about a day, up to 14 TB.
To read each segment before it is dropped would double every disk's traffic, for copies that are three hours old and already archived. That was not built: the archive's copy is read back before any drop.

## The simulator

Seeds rot frames and states before a removal or a replacement, and `sim/disposal.go` compares the bytes of the old disk and the archive whenever a replica calls that disk disposable.
The planted `disposable-unread`, `disposable-despite-damage` and `states-not-scrubbed` were caught within 5, 48 and 34 seeds.

One flaw was found by reading, and not by those. In 39771c4 a replacement that was called off got no frame, so a leader that took over just after a later removal could go by the old reading.
`TestTheLogRecordsThatAReplacementWasCalledOff` holds that.

## What is left

- What rots after it was read back is found by a patrol, perhaps too late. No design avoids that. For a replacement the reading begins with the learner, so it is older by the time that one takes.
- A removed replica reads what the cluster has yet to read a second time, since it cannot ask.
- The log knows a disk's oldest segment, and not its gaps. So later damage keeps a disk that cannot mend it, until that is mended or given up.
- A fresh state is ahead of the archive until the open segment is sealed. It passes a deletion at once, but bridges a lost segment only then.
- If every state and every disk go within a minute, or the cluster died before it had a scrubber, a restore can only name what is damaged.

## Tests that changed with the requirement

| test | it required | now |
| --- | --- | --- |
| L62's | The new replica is not whole. | `TestWhatOnlyADeadMemberHasIsReadBackBeforeItsDiskMayGo`: at no moment is the disk disposable, until it has mended the object. |
| L67's | The new replica keeps the segment while its peers are silent. | `TestDamageIsRememberedWhileItsOnlyHolderIsSilent`: the log lists the damage, and it is mended when the holder returns. |
| L68's, L69's, L70's | The new replica is not whole. | `TestOneFrameThatNobodyHasReleasesNoDisk` has the same three harms, and the disk is never disposable. `TestADamagedDiskStillMendsWhatItCan` adds L69's first case. |
| `TestANewReplicaThatKeepsLessBecomesWholeWhileTheArchiveIsDown` | It stores what it cannot read back. | The log lists that range as unread until the archive is back. |
| L66's | A restore survives states that were damaged after the last disk was lost, which nothing can do. | They are damaged or lost while the cluster runs. `TestARestoreNamesTheDamagedStateThatItNeeds` keeps the old case. |
| W20's | Likewise, of an archive with no cluster. | The states are overwritten while it runs. The old case is `TestAnOverwrittenStateOfADeadClusterIsReported`. |

H67's test is unchanged, and passes.
