# An append waits for one sync

**Current.** A frame commits once every voter has written it, or once a majority has written it and then anchored it, whichever comes first. To anchor a frame is to write the anchor and a floor record, side by side. Seals follow in the background.
With 2 ms syncs a lone append's median went from 8.0 ms to 3.6, and Harrowgate's from 15 to under 10. Its p99 did not clearly move on the hosts that we had.

2027-01-10. It replaces the rule of [N62](../../bugs/consensus/N62-a-resume-beside-a-damaged-write.md), and keeps that file's proof.

## The problem

Since N62 a replica acknowledged only what was sealed: the frame, then the manifest, then the rename beside the anchor. That is three syncs in a row. Seals also take turns, so a frame first
waited for the one under way. With 2 ms syncs a follower had a frame written after 2.6 ms and sealed after 10.1, and [three quarters of an append's wait](../../measurements/where-the-time-goes.md) was there.

N62 proved that a majority's copies need a second write, begun after the first has landed. It did not prove that this must be a seal, nor that it is needed when more than a majority has the frame.

## The options

Prototypes with no recovery were timed first, at Harrowgate's load with 2 ms syncs. Each rule was also run through every state of one last frame on five replicas, after a power cut and up to two bad disks. Waits are p50 / p99 in ms.

| a frame commits once it is | model of a rack | real processes | verdict |
| --- | --- | --- | --- |
| sealed on three | 10.2 / 12.4 | 16.1 / 24 | The rule before. |
| written on three | 3.3 / 3.8 | 8.1 / 19 | Loses an entry in 270 states. That is N62. |
| written on four, or anchored on three | | | Loses in 120: two bad holders and the fifth are a majority. |
| written and sealed at once, on three | | 9.1 / 21 | Loses none. But a seal can land without its frame, and then `resume` is stuck in 1,120 states with every disk intact. |
| anchored on three, with the anchor's writes taking turns | | 28 / 42, beside 17 / 32 | Slower than sealing. |
| anchored on three, with those writes overlapping | 5.4 / 5.9 | 10.6 / 18 | Step 1. |
| **that, or written on all five** | 3.4 / 3.9 | 9.3 / 17 | Step 2. |

N62 had rejected a rule like the last, for its two timers, its change of mode, and its silent loss on a sole voter. This one has no timer and no mode: every replica always does both writes, and the leader takes
the greater of two positions. It needs three voters.

## Why it is safe

Let f be the number of disks that may be bad, so that a majority is more than f.

**Anchored on a majority.** Both writes begin only once the frame has landed, so neither is ever ahead of an intact disk. A disk that starts behind either was damaged or rolled back, and is Lost. So each
member of that majority has the frame, or knows that it may have had it. That is all that the seal gave to elections. Recovery only takes the furthest floor record for the manifest's floor, and is otherwise unchanged.

**Written on all.** Up to f disks may now lose the frame and not know. The others are a majority, and intact. Compare a history in which those others had anchored the frame and a power cut tore it on the f.
The disks hold the same frames in both, and each intact one raises its anchor as it starts. So every election goes as it would after a commit of the first kind. Disks that go bad later count against the same f,
since a bad disk heals only by being admitted, with a later frame.

| what else could break it | why it does not |
| --- | --- |
| A new leader's first frame, or a change of members | Neither commits by written copies, nor does any frame behind one that is uncommitted. Once such a frame is anchored on a majority, so is all before it. The arguments about growth, learners and shared seats thus rest on what they did. |
| A voter that has restarted | It must count, as for a majority. Otherwise no frame commits by written copies. |
| The leader's own disk | It is one of the voters. |
| A cut | It is sealed before any later frame is written. It voids the floor records before it. A late write to the anchor can only name a frame that the disk once held, which `CutFrom` excuses. Where `CutFrom` or a damaged disk's `Held` would hide the loss of a new frame, that frame waits for its seal. |
| Frames of an earlier term, a Lost disk, a missing anchor | The anchor says nothing of those, so they wait for a seal, and are not reported as written. |
| A process that is killed | Its memory mark has all that it reported as written. So only a reboot can hide a loss. |
| A leader that was reverted with its memory | An acknowledgement has the digest of its last written frame too, and a reply to a heartbeat counts written frames among those that may have committed. |
| Relays, proxies and learners | They learn of a commit as before, and no commit rests on them. |
| An anchor that hangs | A frame is reported as written only once a write to the anchor is begun for it, and eight may be in flight. So what no anchor covers stays small, with no timer. |
| One bad block in the anchor | Each record is written twice. |
| Two syncs of the anchor at once | Linux reports a failed write once to each open file, so one sync could take the other's error. Each slot has a descriptor of its own. |

## What narrows

The six promises and the table of restarts hold. Two lesser statements of the manual were reworded, P67 and P85 of [the black-box check](../../../test/promises/promises.md), and P57 and P64 now have the exceptions below.

- **A backup of the data and the anchor, copied over both after a reboot.** The rename gave that away if the backup lacked any acknowledged frame. Now it does if any seal followed the backup. Seals begin at once on a quiet
  log, and 50 ms apart on a busy one, and a replica stops acknowledging if one takes a second. This cannot be closed while an acknowledgement waits for no change of a name: the files are then those of a power cut at the time
  of the backup. Nor need it be. To put back both is to restore the machine, which a snapshot of both volumes has always done unnoticed. By default that loses nothing, and it makes the word of `resume` false, as its help now says.
  The anchor alone gives away a data disk that is copied or rolled back over any anchored frame.
- **More than f disks that lose a last write,** within one sync of a power cut, cannot know. If every voter returns, one intact copy still wins. If only they return, the cluster waits, and a `resume` loses the entry,
  as `strict_recovery = false` does by itself. It used to stop as a lost majority. Nor would `inspect` or a forced restart see damage to such a write.
- **N70 and N71.** Damage to a floor record could lose an entry in a `resume`, or stop the cluster. [The first is closed, and the second nearly](../../bugs/recovery/N70-a-floor-record-that-is-gone.md).

## What it gains

Five replicas and the load shared a 32-core EPYC VM, with the data on tmpfs and `--sync-ms 2`. *Before* is 7042baf2. *Step 1* is this code with the second way to commit turned off. The three ran in turn, three times,
and every run that ended passed its audit. Floor records then had one copy. Waits are p50 / p99 in ms, and the cores that the host withheld are in brackets.

| | before | step 1 | both steps |
| --- | --- | --- | --- |
| lone.toml, 2 s | 9.7 / 12.1 (0.9); 9.1 / 11.2 (0.1); **8.0 / 9.7** | 7.6 / 11.3 (1.5); 5.9 / 6.8; **5.8 / 6.6** | 3.9 / 4.9; 3.6 / 4.9; **3.6 / 4.4** |
| harrowgate.toml, 8 s | over its 40 s; 346 / 6,250 (7.2); **15.0 / 20.9** | 14.2 / 79 (2.1); 13.7 / 878 (0.7); **10.1 / 16.7** (0.5) | 9.4 / 45 (0.6); over its 40 s; **9.8 / 20.1** (1.5) |
| the replicas' cores in the last of those | 13.7 | 14.4 | 14.1 |
| the same with one follower killed, once | 17.6 / 43 (0.5) | | 11.0 / 24.5 (0.5) |
| a third of the rate for 5 s, on a real disk whose fsync takes 0.3 ms, with no delay | 405 / 2,450 (16.5); **9.2 / 26.8** | | 204 / 619 (14.3); **6.7 / 24.4** (0.1) |
| the replicas' cores in the last of those | 9.9 | | 11.1 |

The floor in the three passes was 7.5 / 114, 10.8 / 47 and **4.3 / 5.2**, so only the last pass, in bold, had a quiet host. **At the full load these runs show the median's gain, and do not show what step 2 adds to step 1, or any gain in the p99.**
Step 2 waits for the slowest of five, and on one crowded machine that is seldom much ahead of the anchors of the quickest three. An earlier set of three passes lost 3 to 19 cores in every run at the full load, and ranks nothing.
On the real disk the two more writes cost 1.3 cores over the five replicas.

The model of a rack, in which each replica has a machine of its own, separates the steps better. Harrowgate's p50 / p99 there is 3.4 / 3.9, from a p99 of about 12. A light load has 2.6 / 3.4, and 4.7 / 5.2 beside a slow follower.
The lone client misses its target of 3.5 ms by 0.1. Its floor is the sync's 2 ms, which takes 2.6 as a sleep, and two round trips.

## What it costs

Counted in the model, for one append over five replicas. The model had left out the anchor, whose sync ran beside the rename's, so the first column lacks one sync for each seal.

| | budget before | now |
| --- | --- | --- |
| a lone append: syncs | 16 | 16.0 |
| a lone append: statements | 87,500 | 94,400, since each follower acknowledges twice |
| in a crowd: syncs | 0.2 | 0.43 |

At Harrowgate's load the anchor's device takes about 1,400 writes of 8 KiB a second in the model, where it took one for each seal, and the data disk as many of 4 KiB. A slower device gets fewer, each of which covers more.

The health checks still take a disk's time to be a flush and a seal, since votes wait for seals. So their limits are as they were.

## How it was tested

| check | result |
| --- | --- |
| The exhaustive search, with the anchor's write as an event | It holds with an election, two entries, a power loss or a rollback. It finds three planted bugs, "all but one written" among them. |
| Every spread of one frame over one to seven voters, on the real `raft.Node` | Each commit outlasts a power cut, the most bad disks, and a `resume` by the worst majority. |
| Planted bugs | The simulator catches eleven new ones, each within a few seeds. |
| The rounds of power loss on real processes | They hold, with a new one in which the last entry has no anchor. |
| An independent test on real processes | It broke the first version (below). Its eight cases pass now, and [37 rounds under load](../../reviews/one-sync-commits-under-test.md) lost nothing. It left N70 and N71. |
| Fresh seeds | 19,200 on the first version, 11,900 with single floor records, and 8,500 with two. Most were with mistakes or the default mix. [8,251 more](../../bugs/testing/seeds-11-after-the-floor-records.md) ran with N70's fix. |

The share of runs with an excused loss did not move: 36 of 1,500 with mistakes, against 35 for the same seeds before. These seeds failed, and none by this rule. Their numbers mean nothing once the plans change. The stale reads are [revert-1](../../bugs/recovery/revert-1-stale-reads.md), and the files of rows [revert-2](../../bugs/testing/revert-2-rows-on-a-replaced-disk.md).

| seed | what happened |
| --- | --- |
| 8603170, with mistakes | A run was reverted while it was unproven, became Lost, and was rebuilt and admitted. The check wanted it to stop. |
| 3, with mistakes | A leader refused an append, was reverted with no sign, and saved it. That is a known issue. |
| 8641349, with mistakes | A leader that was reverted with no sign gave a stale read, confirmed by an heir that had never had the later frames. The excuse for that case knows only proven followers, and was left so. |
| 8667076, with mistakes | A follower that was reverted with no sign forgot its vote, and confirmed a deposed leader's stale read. The excuse knows only reverted leaders, and was left so. |
| 8649214 and 8667278, with mistakes | A file of rows was adopted on too few disks, just after a voter's twin had been retired, or a voter reverted. That was a false alarm. |
| 8660354, with mistakes | The cluster waited since a lost disk alone had the last frames. With uneven settings the simulated operator did not resume. |
| 8531027 | An upgrade was finalized though member 2 had never run the new release, beside a sole voter. That was [a false alarm](../../reviews/rolling-upgrades-under-test.md#what-was-found). |

## Wrong guesses

- **That the anchor alone would do.** The first version wrote no floor record, and passed 19,000 seeds, the search and the power-loss rounds. An independent test then lost an acknowledged entry on real processes, with one bad machine: two voters down,
  a reboot, a flipped bit in one holder's last frame, that holder's anchor put back or damaged, and a true `resume`. It also found that three damaged last writes stopped the cluster as a lost majority, where one intact log had been enough, and that `inspect`,
  `vouch` and a forced restart no longer saw such damage. I had listed two of those as narrowings that no promise rests on. All had one cause: the floor and the anchor used to back each other up, and I had kept one.
  The simulator could not see it, since its rehearsals of damage always had the true anchor. They now have none, and catch a recovery that ignores the floor records.
- **That the anchor's file could grow as it is opened.** That took away the way back to 122d1224 from a minority that had merely started, and failed on a full device. It now grows with the first new frame, if there is room.
- I expected a killed process to need the memory mark to notice damage to a frame that was only written. The anchor's write is in the kernel's cache by then, so the planted bug survived. The mark matters only when both volumes go back under a running kernel.
- The first two stagings of `unanchored-resume` never hid the damage. On a quiet log a seal begins at once, and its manifest lands long before a test can cut the power. The round now hangs an earlier seal first.
- The simulator does not catch a late write to the anchor that undoes a cut, in 300 seeds or in a scenario aimed at it. It must land between the cut's seal and the next flush, and cover every frame. `TestALateWriteToTheAnchorUndoesNoCut` has that case.
