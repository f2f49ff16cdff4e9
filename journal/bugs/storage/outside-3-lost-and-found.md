# outside-3: no rescue could use an archive at a file system's root

2027-01-09. Found by an independent test of assumptions about other systems.

**How it showed.** With root's `lost+found` in `archive.dir`, an ordinary user's `restore` ended with "permission denied".

**Cause.** Only a rescue lists the whole archive, and the listing opened every folder.

**Fix.** It enters only folders that are named as Tideline names them (`store.ForeignFolder`), at any depth, since a filer shows `.snapshot` in each. See [outside-2](../archive/outside-2-a-consoles-folder-object.md).
To pass over folders that cannot be opened was rejected: a cluster's own would then look empty.

**Test.** `TestADirectoryIsListedWithoutWhatOthersPutThere`. **Cost.** None.

## A regression: two foreign folders in SeaweedFS (b-backup-3)

Found by an independent test of the fix. Beside `logs/`, with 1,100 objects, and `logs-old/`, both rescues failed with "the store must list names in order".

**Cause.** A bucket's listing skips a large foreign folder by `start-after`, and an earlier name was then fatal. That store seems to list folder by folder, and `-` sorts before `/`.

**Fix.** The skip is only a saving, so after that error the listing begins again without it. **Test.** `TestAForeignFolderThatCannotBeSkippedIsListedThrough`. **Cost.** Such a store lists the foreign folders whole.
