# Check the real syncs by watching system calls

2027-01-04

## The problem

An independent review made `SyncDirectory` do nothing, dropped the archive's directory sync, and replaced `fdatasync` by
a `sync_file_range` that does not wait. Every test passed each time. The simulator has its own disk, and killing a real
process loses nothing, since the kernel keeps its cache.

## The options

Only the last was built.

| option | why not |
| --- | --- |
| An interface around the system calls, with a fake | The bug can be in the last line, beneath the interface. |
| A FUSE file system | It needs `/dev/fuse` and the right to mount, which containers usually lack. |
| `dm-log-writes` or a loop device | Root. And ext4 saves more than POSIX promises, so a missing directory sync would often pass. |
| `strace`, and a model of the files from its output | Another program to install, and every way of writing would have to be modelled. |
| **`ptrace` from the test itself** (`internal/check/powerloss`) | |

No write needs modelling. When the child enters `fsync` or `fdatasync`, the parent reads the real file or directory, and
keeps that if the call succeeds. Nothing else counts, so direct writes are covered for free. The parent can also change a
call's result, which tests that each failed sync is reported. It needs no privileges.

It shows one outcome of a power loss, the harshest. Torn and reordered writes remain the simulator's job. A file opened with
`O_DSYNC` would be judged unsynced, so that change would have to teach the tracer first. The macOS code is not covered.

## Three syncs were missing

- A seed or a file of set-aside entries was synced, but its name was not. The next step writes over the only other copy.
- The same for `users.toml` and keys, after their rename.
- A replica that found its object in the archive already did not sync it. The one that wrote it may have died between the
  rename and the directory's sync, and the replicas then drop their copies. `store.Archive` now has `Sync`.

## Each sync in the tree, removed in turn

Each row was tried alone, and makes the test beside it fail, among others. "New" in the last column means that the store's
own tests passed without that sync, so a test was written for it. The sweep was not tried: it catches some of those too, but
only while its seeds stay fresh.

| real code | change | fails |
| --- | --- | --- |
| `syncData` | removed; `sync_file_range` without waiting; with waiting | `TestSyncedWritesSurviveAPowerLoss` |
| `syncData` | its error ignored | `TestEveryFailedSyncIsReported` |
| `file.sync` | skipped unless this process wrote; skipped for direct files | `TestASyncCoversTheWritesOfAnEarlierProcess` |
| `Disk.Sync` | removed | `TestEveryAcknowledgedAppendSurvivesAPowerLoss` |
| `Disk.SyncDirectory`; `MakeDirectory`; `SyncPath` | removed | `TestSyncedNamesSurviveAPowerLoss` |
| `Objects.Write` | removed | `TestAnObjectSurvivesAPowerLossOncePutReturns` |
| the archive's `Put` | removed; only the object's folder; only the root | the same |
| `PutVerified`; the timeout's `Sync` | removed | `TestAnObjectThatADeadReplicaLeftIsSyncedBeforeItCounts` |
| `Bare.WriteAndSync` | removed | `TestABareWriteIsSynced` |
| `WriteSecret` | file's removed; directory's removed | `TestASecretSurvivesAPowerLossOnceWritten` |
| `writeNew` | file's removed; directory's removed | `TestASeedOrSetAsideFileSurvivesAPowerLossOnceWritten` |

| pure code | sync | fails | |
| --- | --- | --- | --- |
| `flush.write`; `Manifest.write`; `prepare` | the one in each | `TestCrashAtEveryOperation` | |
| `Checkpoint.WriteNext` | file; directory | the same | |
| `readFrames`; `SyncIfPresent` | file | the same | |
| `writeSetAside` | file; directory | `TestFramesAreSetAsideBeforeTheyAreCut` | |
| `Fill` | after writing | `TestFillWritesOnlyWhatIsDamaged` | |
| `Fill` | before reading | `TestFillIsNotFooledByWhatAFailedSyncLeftInTheCache` | new |
| `Confirm` | file; directory | `TestFramesThatConfirmFindsAreDurable` | new |
| `TakeSurvey` | manifest; directory | `TestAManifestThatASurveyBelievesIsDurable` | new |
| `Manifest.create` | directory | `TestAFoundedDirectorySurvivesAPowerLoss` | new |
| `removeBefore` | directory | `TestAFileIsRecycledOnlyOnceItsPresentNameIsDurable` | new |
| `format` | file; directory | `TestFormattingLeavesNothingUnsyncedBehind` | new |
| the scrub | file | `TestTheScrubSyncsWhatItChecks` | new |

My first test of `format` passed without its directory sync: it formatted so few segments that another job's sync always came between.

## Two other holes in the host

| change | fails |
| --- | --- |
| The courier delivers a few replies at once while others wait; or counts replies as delivered before they are | `TestRepliesNeverOvertakeEachOther` |
| An HTTP read that fails after its 200 ends normally | `TestAReadThatMeetsAnEditedArchiveNeverEndsCleanly` |
