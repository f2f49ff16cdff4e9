# L16: a forced restart kept less than it could, or than it said

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| An archive from an older backup lacked 20 segments, and no damage was reported. | Holes were sought only up to the archive's own count. | They are sought up to the survivor's. What the survivor still has is uploaded again, and the rest is reported. | `TestAnArchiveThatEndsEarlyIsRefilledOrReported` |
| One absent segment hid the later ones, though the survivor had it. | The two sources were never joined in that order. | The same upload, and then a second replay. | `TestASurvivorBridgesAHoleInTheArchive` |
| One flipped bit in a seal cost 28 of 50 entries, in silence. | The salvage asked for a seal where the replica itself would not. | It believes what the replica would. The seed carries such frames, and `found` seals them again. | `TestADamagedSealCostsNoEntry` |
| The report gave up the rest of a segment, and named no entries. | It did not look past the damage. | It finds the next whole frame, and names the indexes between. | `TestAGapIsReportedByItsEntries` |
| Rot in an old segment was not mentioned. | Old segments are only listed. | The output says so, and `--read-archive` reads them. | `TestReadingTheArchiveFindsDamageInAnOldSegment` |
| A successor could overwrite a segment of the dead cluster. | Only a cluster's first upload looked at what was there. | Every new upload does, and refuses to replace whole frames that differ. | `TestASuccessorNeverOverwritesTheDeadClustersSegment` |

**Cost.** One more request for each upload. `force-restart` may now add objects to the archive. After a refused upload nothing
is archived until the operator moves the other object away. The seed's format is 4.

**Review.** An independent review found that a survivor dropped its old segments unseen, though the archive's copy was damaged. That is fixed: see [L14](L14-archive-damage.md).
