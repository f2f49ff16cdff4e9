# N70 and N71: a floor record that is gone

2027-01-10. Found by [an independent test](../../reviews/one-sync-commits-under-test.md#what-remains). **N70 is fixed, and N71 narrowed.** An append waits for no more syncs, and writes no more bytes.

## The problem

A holder's last frame is damaged, with both copies of its floor record, and its anchor is old. Recovery took the frame for torn, and a true `resume` lost the entry.

Recovery passed over a slot with no whole copy, since a power cut leaves one too. Such a slot does show that *some* frame had landed. But writes overlap, so these two disks were alike:

1. The record for frame F landed, and F was acknowledged. Damage then spoilt both.
2. The power failed while F was being written, beside the record for the frame before it.

## The options

| option | verdict |
| --- | --- |
| Refuse a `resume` beside any spoilt slot | Safe. But the simulator's power cuts often spoil both copies of a record in flight, so intact disks would be refused, against the table of restarts. |
| Each flush names its slot in its stamps | It tells 1 from 2 exactly. But it needs a new format, so the hole stays until an upgrade is finalized, and a slow anchor's writes could no longer cover many flushes. Not built. |
| A slot for each position of the log | Exact with no new stamp, but about 16 MB of slots at Harrowgate's load. Not built. |
| Write an intent beside each flush | Exact, for one more synced write each time. Not built. |
| **A copy in every sector, and refuse only if all are gone** | The slot's 8 KiB were being written anyway, nearly all as zeros. |

My wrong guess was that the slot had to say which frame it was for. It only has to outlast a tear. A device that loses power leaves each sector old or new, but for the one that it was writing. So of sixteen copies
some stay whole, and a slot with none is damaged. After a write has landed every copy is the new record, so damage that spares any one of them leaves the frame known.

## The rule

- A run's first seal fills every slot with a record that says nothing. So zeros are damage too. The manifest of a start is exempt, since that filling can be torn, and no frame is anchored under it.
- A disk with a slot that has no whole copy gets the doubt of one that was [too full to rename](L6-backup-copied-over-the-files.md#too-full-to-rename). It counts in an election by all, as an heir, or once admitted.
  It counts for no `resume`, and not for `strict_recovery = false`. Only `tideline vouch --may-lose-acknowledged-appends` overrules that.
- It is not made Lost. Most such disks have lost nothing, and three of them would stop the cluster.

Safety does not rest on how a device tears. One that wipes both whole blocks as the power fails costs a wait for every voter, or a vouch.

No format changes: the first sector of each block is as it was. A directory whose slots an earlier build left blank is in doubt at its first start, which matters only if that follows a reboot and needs a `resume`.

A slot or a manifest that goes back whole to an earlier content is a rollback. Beside an old anchor that is a restored machine, as it always was.

**The rule's first version put seeded directories in doubt.** `found --seed` leaves the dead cluster's slots in the manifest's file and drops their salt, so each looked destroyed, and a majority of the new cluster
could not `resume`. `TestThreeDisksLostNeedAForcedRestart` found it. A cluster's first manifest now counts as a cut, and so is exempt as that of a start is.

## N71

A disk behind its anchor abstains, while one that is only damaged counts for a log as long as its own was. With sixteen copies, ordinary damage to a record no longer turns the second into the first.

The record may also not have landed. The anchor, or the memory mark, now stands in for it if its frame is of the disk's own term, and the disk shows a trace of a later write: a stamp, a header, or a destroyed slot.
An image of a busy disk can have such a trace too. It then counts only for a log that has all that its anchor names, in an election that hears every voter. That loses nothing unless every holder has an old anchor too, which is to restore them all.

**What is left** is a frame whose stamp and header are both wiped, after a power cut between the two small writes. Segments' files are reused, so any bytes there could be a rolled-back disk's, and promise 6 wants that one to abstain.
It could be closed if the anchor named the latest seal, which needs a new format of the anchor. It loses nothing.

## The promises

P57 has lost its exception for N70, and P64's is much narrower. Three exceptions stay, since each is the rule itself:

| promise | why it cannot be as in 122d1224 |
| --- | --- |
| P57: a write that every voter has, and none has anchored | It commits after one round of writes, and [no such round](../consensus/N62-a-resume-beside-a-damaged-write.md#no-protocol-avoids-it-while-one-write-commits) tells damage from a tear. A majority of intact disks has it. |
| P67: an entry is acknowledged before an anchor covers it | That is the second way to commit. |
| P85: a backup of the data and the anchor that lacks the last moment | Only a change of a name outlasts a copy over the files, and no append waits for one. The files are those of a power cut at the time of the backup. |

## Slots that are not cleared

`sim --kafka --seed 427` allocated the slots, found no room to write them, and sealed all the same. The blank slots then passed for destroyed ones. Now only a failed allocation lets a seal go on without them, and a failed write makes it wait for room.

By reading, one case is left (floor-1). A run that has sealed without slots, for lack of room, allocates them later, and stops before they are written. That errs on the safe side. A flag in the manifest that says whether they were cleared would end both cases, but changes its format.

## Tests

`TestADamagedFrameIsNoticedThoughItsFloorRecordIsGoneAndItsAnchorOld`, `TestADiskIsInDoubtUntilItIsAdmittedOnceAFloorRecordIsDestroyed`, `TestNoPowerCutPutsAnIntactDiskInDoubt` and `TestADamagedDiskKnowsWhatItHeldFromItsAnchorAlone`.
The simulator's rehearsals wipe the slots beside a damaged frame and an old anchor, and catch `lost-floor-record-passed-over`. They also fail if a power cut alone puts a disk in doubt.
