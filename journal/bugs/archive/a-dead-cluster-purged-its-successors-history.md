# A dead cluster purged its successor's history

2027-01-09. Found by an independent test of the operator's tools.

**How it showed.** A standby took over while the old replicas were cut off, but still reached the archive. They collected a topic, and purged their folder. The new cluster's first 100 entries then had no copy that it could use.

**Cause.** A successor's log begins in its forebear's folder, and a purge checked only the archive's marker.

**Fix** (`store.CheckNotSucceeded`). Each rescue already records its succession in the archive before it writes a seed. Every job that removes objects now reads those records first: purges, with or without a note, and the removal of row files.
A cluster that one names as a predecessor removes nothing, and its status says why. A record that cannot be read has the same effect.

The finding proposed to stop such a cluster too. But a seed may be made and never used, and anyone who can write to the archive could then stop the log.
To wait until the successor has been founded was also rejected: the seed rests on those objects from the start.

**Test.** `TestAClusterThatHasASuccessorPurgesNothing`.

**Cost.** One listing for each purge. After a seed that is not used, erasures and the archive's retention wait until its record is deleted.

**Limit.** A purge that begins between a rescue's listing and its record is not stopped. Nor is any by a forced restart whose config has no archive.
