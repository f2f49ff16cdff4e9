# L14: damage in the archive was not mended before the good copies went

**How it showed.** A bit flipped in an archive on btrfs. The scrub met the EIO ten times while five replicas held the segment. Nobody
uploaded it again, and then all dropped it.

**Causes, and their fixes.**
- EIO counted as an outage. It is now damage, for segments and for their hashes (`store.readObject`).
- Nothing looked at a segment between its upload and its drop, but a scrub that reads under 4% of the archive at full load. Now a
  replica drops a segment only after some replica has just read all of it back, and it has itself seen the object. They take turns at the
  reading, and one that hears nothing does it itself (`upkeep/drop.go`). So the coverage is whole for as long as anyone could mend.
- After a failed sync of the folder, the retry found the object and synced again, which can succeed and write nothing. A file beside the
  object now says that its name is in doubt, and any replica that finds it puts the object again.
- The disk's scrub, once overtaken by retention, read only what was about to be dropped. It now moves to a random segment.

**Tests.** `TestDamageInTheArchiveIsMendedBeforeTheReplicasDropTheirCopies`, internal/server/archive/doubt_test.go, and the scenario
`bad-sector-in-the-archive`. The simulator draws "spoil a byte in the archive".

**Cost.** The cluster reads each segment from the archive once more, and each replica makes two small requests for it. Replicas with a
backlog of over 16 segments to drop may each read the same ones. While the archive is down, nothing is dropped.

**Not changed.** Once every replica has dropped a segment, the scrub of the archive is still 1 MiB/s for each replica. It could only
report what it found, and the runbook says to rely on the storage for that.

**Review.** An independent review found a way round the read-back, which lost entries. A replica dropped a segment unchecked if all of it was listed as
missing. But a copied directory, a survivor of a forced restart and a disk with a damaged checkpoint list everything as missing, and still
have it. So moving to larger volumes, or a rescue, threw away the only good copy of what the archive had lost. Now a segment that had a file at the
start is dropped only once the fill has verified all that the file holds, behind damage too, and then the usual check applies (`unexamined` in
`upkeep/drop.go`). `TestCopiedDirectoriesDropNothingThatTheArchiveLacks`, `TestASurvivorMendsTheArchiveBeforeItDropsItsCopy` and
`TestWhatLiesBehindDamageIsNotDroppedUnseen` each failed before. The cost: such files are read once before they go, and a copy that is too old to
be filled from its peers stays out of the vote for as long as the archive is down.

Two windows remain, by reading. Damage that comes after the read-back is damage to the only copy, as it is at any later time. And if one replica is
configured with a sound copy of the archive, its read-back vouches for a damaged object in the real one; the good bytes are then in that copy.
