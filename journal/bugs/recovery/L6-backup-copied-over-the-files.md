# L6: a backup copied over the files lost acknowledged entries

**How it showed.** `cp -a backup/. data/` on replica 3, with 4 and 5 behind and 1 and 2 down. The three resumed without 1 entry
in one staging, and 81 in another, although five later segments were still in the directory.

**Cause.** A copy was known only by the identity of the manifest's file, and `cp` writes into the file that is there. The search
for later stamps stopped at the backup's blank spare segment.

**Fix.** A copy replaces what files hold, but cannot take back a name. One file is now named for the manifest's generation, and is
renamed in each flush before anything is acknowledged. After `cp` it is still there, ahead of the manifest. After
`rsync --inplace --delete` it is gone, and the backup's file has another identity than the manifest records. Either makes the disk
Lost. Recovery also reads the first stamp of every later segment, which covers an older version's directory.

**Tests.** `TestABackupCopiedOverTheFilesIsNoticed`, which also crashes the recovery at every step;
`TestADirectoryWithoutAGenerationFile`; the scenario `copy-over-the-files`. The simulator draws the fault, and excuses no loss by it.

**Cost.** A rename and a sync of the directory in each flush (see below). The directory has one more
file, and the manifest one more field.

**Review.** An independent review found that a backup of a running replica is likely to miss the generation file, which is renamed between the listing and the
copying. Restored with `--delete`, it left none, and passed for an older version's directory. Now a manifest that records such a file needs it
(`TestABackupThatMissedTheGenerationFileIsNoticed`, which failed before). The cost is that a disk whose file is deleted by hand is Lost at its next start.

## The last second before a power cut

At first the name was synced only once a second. A power cut could take it back to what a recent backup had, and that backup then passed.
Now the flush syncs the directory before anything is acknowledged (`TestABackupFromJustBeforeAPowerCutIsNoticed`). It does so too when it saves a
vote and then runs out of room (`TestABackupFromBeforeAVoteOnAFullDiskIsNoticed`). Both fail without the sync.

It is a third sync, and cannot run beside the second. A name that became durable before its manifest would look, after a crash, exactly like a backup of the manifest before.

| simulated, on one rack | before | after |
| --- | --- | --- |
| a lone client's median | 4.65 ms | 6.77 ms |
| Harrowgate's append p99 | under 12 ms | 15.3 ms |
| Harrowgate's delivery p99 | under 29 ms | 31.9 ms |

A volume's snapshot takes the name back too, and so is a rollback, which the anchor catches.

Three replicas that `a6f969f` had founded, on ext4, XFS and btrfs, were upgraded and had their power cut six times under appends, three times with full disks. None was accused, and all 2,012 entries were there.

**Review.** An independent review cut the leader off while every disk was slow. A flush is three syncs in a row, since the anchor's runs beside the directory's. So at 400 ms a sync every disk
passed for hung, and refused to stand or vote. A disk is now hung only beside one that is twice as quick, or out of touch with a majority (`TestADiskIsHungOnlyBesideAQuickerOne`).

| runs of 30 with no new leader in 30 s | 300 ms | 450 ms | 600 ms | 800 ms |
| --- | ---: | ---: | ---: | ---: |
| 373dcb2 | 0 | 0 | 1 | 3 |
| with the third sync | 0 | 1 | 1 | 16 |
| now | 0 | 1 | 1 | 4 |

What was left [has since been fixed](../overload/H7-elections-on-very-slow-disks.md).
By reading, the rule above helps only in part: a peer that has been idle for 0.5 s reports no time for a sync, and so passes for quicker.

## Too full to rename

**How it showed.** A file system can refuse a rename and still take writes. The log went on, since to wait would block the record that frees the room.
A backup that was then restored with its anchor came back as intact, without a frame that the replica had acknowledged.

**Fix** (`store/generation.go`). Deleting a file needs no room, and no copy takes that back either. So the flush amends the manifest to say that it has no generation file, and deletes
the file, before anything is acknowledged. Every earlier backup names a file that is gone, and is Lost. Each later flush tries to make a new one.

A backup from within that time cannot be noticed. Only finitely many files can be deleted, and whatever else such a disk can do, a copy undoes. So after enough flushes two of its states differ only in bytes
that a restore puts back. To call such a disk Lost would stop a cluster whose full replicas restart together. It gets no benefit of the doubt instead: until a leader admits it, however often it
restarts, it takes part in no unconfirmed election. An election by all is safe whatever two disks hold.

**Tests.** `TestABackupIsNoticedThoughNothingCouldBeRenamed`, `TestABackupFromWhenNothingCouldBeRenamedStaysInDoubtUntilItIsAdmitted` and `TestADiskThatMayBeABackupGetsNoBenefitOfTheDoubt` fail without it.
The first two also need a vote and a frame to be saved meanwhile. `TestGivingUpTheGenerationFileAccusesNoIntactDisk` and `TestAFileThatWasBeingGivenUpIsNoSignOfACopy` cut the power at every step.
The simulator does not draw the fault.

**Cost.** Two flags in the manifest, in directory 4, and three more syncs in each flush while it lasts. If a majority stops in that state, it resumes only with every voter there, or after `tideline vouch`, even
if room has been made since. A file system that refuses the deletion too stops its replica, which is listed as open (`TestADiskThatCanNeitherRenameNorDeleteGoesOn`).

**Review.** An independent review brought real ext4 and XFS to refuse the rename, by filling the volume and then the directory's last block. Three such replicas gave up their files, restarted together, and served every entry.
Two alone waited until they were vouched for. The runbook's cure then worked, and the files came back. A full XFS whose directory had a free slot went on renaming.
The wait breaks promise 5, so it is listed as open (`TestAMajorityThatCouldRenameNothingResumes`). No test had shown that the manifest's flag reaches the election:
`TestReplicasThatCouldRenameNothingResumeOnlyWithEveryVoter` does.

**Why both stay open.** Room that is made later does not help a majority that has restarted: a backup of the full time, restored later, has the same files and the same room. The anchor cannot decide it, since
the promise covers a backup that is restored with its anchor. A disk that can neither rename nor delete could amend its manifest and go on, but its last backup from before would still name a file that is there under that name.
That backup would come back as intact, and in no doubt, without what was acknowledged since. Either change would trade a stop for a possible loss.
