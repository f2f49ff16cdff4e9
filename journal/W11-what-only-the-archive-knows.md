# W11: edits of what only the archive knows

**How it showed.** A segment that a6f969f had archived was edited with its CRCs kept, long after the upgrade, and was served.

**Cause.** A segment was hashed only as it was uploaded.

**Fix.** The replicas take turns to hash those segments, oldest first, and the log records each hash (`upkeep/rehash.go`). A replica that has the
segment hashes its own copy, and replaces an object that differs. Otherwise it hashes the object, once every frame has passed its checks. An object that
is damaged five times running is passed over with a warning, so that it holds up no other, and stays readable if it is put back from a backup.

**Tests.** `TestSegmentsThatWereArchivedWithoutHashesAreGivenThem`, `TestAnOldSegmentIsHashedFromAReplicasOwnCopy` and
`TestAnOldSegmentIsComparedWithAReplicasCopyBeforeThatIsDropped`. Each fails without the fix.

**Cost.** After an upgrade the old archive is read twice over, one segment at a time, with a commit for each. A new command (35) and body, so messages 7,
state 4 and data directory 4. The state grows by a second tree of under 12 KB, and by 70 bytes for each exception.

**Review.** An independent review found two edits that were still served, though a replica had the true segment after the upgrade.

| the edit | fix | test, which failed before |
| --- | --- | --- |
| After the segment was dropped, and before its turn. | No replica drops a whole segment that awaits a hash. It hashes its copy out of turn, and the log keeps that as an exception until the tree gets there. | `TestAnOldSegmentIsNotDroppedBeforeItHasAHash` |
| The turn fell to a replica that had dropped the segment, while another still had it. | It first orders the others to upload theirs, and hashes the object only once all in touch have said that they have none. | `TestAnOldSegmentIsHashedFromAnotherReplicasCopy` |

The first costs a commit and another read before each such drop, and 70 bytes of state until the segment's turn. To hold the drop until that turn could have filled the disks for good, since
every hash takes a frame of their reserve. The second costs a round trip for each segment, and a replica that is in touch but far behind delays the hashing. Clusters of a6f969f and 373dcb2 were killed under load and upgraded, with
appends and a crash during the hashing. Edits of four old segments were then refused. Both old programs refused the directories, and changed no file.

## What no check can tell

**An edit from before the hash.** In run A a client appends X, and an editor later makes it Y in the archive, with the same CRC-32C. In run B the client appends Y. a6f969f kept
only CRCs of an entry, so once the replicas have dropped the segment, every byte on every disk and in the archive is the same in both runs. B must serve Y, so A does.
The same holds for an edit between the upgrade and the segment's turn, if the segment was dropped before the upgrade.
This assumes that no copy is in reach. A replica that is out of touch at the segment's turn is not waited for, and one with only a part of the segment is not asked for that.
`TestAnEditFromBeforeASegmentHadAHashIsNotServed` shows it, and is expected to fail.

**A consistent rewrite, with every disk lost.** In run A the cluster writes log L, loses its disks, and a forger replaces the archive with that of his own cluster, which
has the same ID and wrote log M. In run B the real cluster wrote M. `restore` is given the archive and the cluster's ID, and they are the same in both runs. B must restore M, so A does.
`TestRestoreNoticesAnArchiveThatWasRewrittenConsistently` shows it, and is expected to fail. If any disk survives, `force-restart` holds the archive against its hashes.

The second proof assumes that the forger can write and delete every object, that he knows all that the cluster's program knows from its config, and that `restore` is given nothing else.
It is not a proof against a different `restore`. These are the things that could survive outside the archive:

| what survives | what it could show |
| --- | --- |
| An anchor, or a client's witness | Terms and positions, and no hash of any content. The forger can read those from the true archive and keep them. |
| A digest that the operator noted | The log up to that moment. What was archived later can still be rewritten, by the same two runs, and the newest segments are the ones at issue. |
| A signing key, kept apart from both the disks and the archive | Every rewrite, though not the deletion of the newest segments. It is a new secret to configure, rotate and lose, and **has not been tried**. |
