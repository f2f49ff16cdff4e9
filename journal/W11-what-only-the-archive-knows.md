# W11: edits of what only the archive knows

**How it showed.** A segment that a6f969f had archived was edited with its CRCs kept, long after the upgrade, and was served.

**Cause.** A segment was hashed only as it was uploaded.

**Fix.** The replicas take turns to hash those segments, oldest first, and the log records each hash (`upkeep/rehash.go`). A replica that has the
segment hashes its own copy, and replaces an object that differs. Otherwise it hashes the object, once every frame has passed its checks. An object that
is damaged five times running is passed over with a warning, so that it holds up no other, and stays readable if it is put back from a backup.
A segment that is to be dropped before its turn is first compared, byte for byte, with a replica's copy.

**Tests.** `TestSegmentsThatWereArchivedWithoutHashesAreGivenThem`, `TestAnOldSegmentIsHashedFromAReplicasOwnCopy` and
`TestAnOldSegmentIsComparedWithAReplicasCopyBeforeThatIsDropped`. Each fails without the fix.

**Cost.** After an upgrade the old archive is read twice over, one segment at a time, with a commit for each. A new command (35) and body, so messages 7,
state 4 and data directory 4. The state grows by a second tree of under 12 KB, and by 70 bytes for each exception.

## What no check can tell

**An edit from before the hash.** In run A a client appends X, and an editor later makes it Y in the archive, with the same CRC-32C. In run B the client appends Y. a6f969f kept
only CRCs of an entry, so once the replicas have dropped the segment, every byte on every disk and in the archive is the same in both runs. B must serve Y, so A does.
The same holds for an edit between the upgrade and the segment's turn, if the segment was dropped before the upgrade.
One that is dropped after the upgrade is open to an edit from then until its turn. To keep it meanwhile would close that, but could fill the disks, and the editor would only pick an older one.
`TestAnEditFromBeforeASegmentHadAHashIsNotServed` shows it, and is expected to fail.

**A consistent rewrite, with every disk lost.** In run A the cluster writes log L, loses its disks, and a forger replaces the archive with that of his own cluster, which
has the same ID and wrote log M. In run B the real cluster wrote M. `restore` is given the archive and the cluster's ID, and they are the same in both runs. B must restore M, so A does.
`TestRestoreNoticesAnArchiveThatWasRewrittenConsistently` shows it, and is expected to fail. If any disk survives, `force-restart` holds the archive against its hashes.

The second proof is about what `restore` is given today. A signing key that the operator keeps apart from both the disks and the archive would get round it. That is a new
secret to configure, rotate and lose, and has not been built.
