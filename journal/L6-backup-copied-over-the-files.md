# L6: a backup copied over the files lost acknowledged entries

**How it showed.** `cp -a backup/. data/` on replica 3, with 4 and 5 behind and 1 and 2 down. The three resumed without 1 entry
in one staging, and 81 in another, although five later segments were still in the directory.

**Cause.** A copy was known only by the identity of the manifest's file, and `cp` writes into the file that is there. The search
for later stamps stopped at the backup's blank spare segment.

**Fix.** A copy replaces what files hold, but cannot take back a name. One file is now named for the manifest's generation, and is
renamed in each flush before anything is acknowledged. After `cp` it is still there, ahead of the manifest. After
`rsync --inplace --delete` it is gone, and the backup's file has another identity than the manifest records. Either makes the disk
Lost. Recovery also reads the first stamp of every later segment, which covers an older version's directory.

**What is left.** The name is synced about once a second, and no append waits for that. So a backup can pass unnoticed if it was taken of a
running replica in the last second before that machine lost power. That is a rollback like any other: nothing of the later life is on the disk.

**Tests.** `TestABackupCopiedOverTheFilesIsNoticed`, which also crashes the recovery at every step;
`TestADirectoryWithoutAGenerationFile`; the scenario `copy-over-the-files`. The simulator draws the fault, and excuses no loss by it.

**Cost.** A rename in each flush, and a sync of the directory each second while the log grows. The directory has one more
file, and the manifest one more field.

**Review.** An independent review found that a backup of a running replica is likely to miss the generation file, which is renamed between the listing and the
copying. Restored with `--delete`, it left none, and passed for an older version's directory. Now a manifest that records such a file needs it
(`TestABackupThatMissedTheGenerationFileIsNoticed`, which failed before). The cost is that a disk whose file is deleted by hand is Lost at its next start.

The last second before a power cut is shown by `TestABackupFromJustBeforeAPowerCutIsNoticed`, which is expected to fail.
A sync of the directory in every flush was tried, and cures that test. It is a third sync: a lone client's simulated median rose from 4.65 to 6.77 ms. It was not kept,
since a volume's snapshot from the same moment would still pass, and the anchor is the defence against both.

Three replicas that `a6f969f` had founded, on ext4, XFS and btrfs, were upgraded and had their power cut six times under appends, three times with full disks. None was accused, and all 2,012 entries were there.
