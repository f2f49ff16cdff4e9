# outside-3: no rescue could use an archive at a file system's root

2027-01-09. Found by an independent test of assumptions about other systems.

**How it showed.** With root's `lost+found` in `archive.dir`, an ordinary user's `restore` ended with "permission denied".

**Cause.** Only a rescue lists the whole archive, and the listing opened every folder.

**Fix.** It enters only folders that are named as Tideline names them (`store.ForeignFolder`), at any depth, since a filer shows `.snapshot` in each. See [outside-2](outside-2-a-consoles-folder-object.md).
To pass over folders that cannot be opened was rejected: a cluster's own would then look empty.

**Test.** `TestADirectoryIsListedWithoutWhatOthersPutThere`. **Cost.** None.
