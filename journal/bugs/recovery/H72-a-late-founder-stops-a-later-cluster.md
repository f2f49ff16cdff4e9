# H72: a late founder of an abandoned cluster stopped the later, live one

**How it showed.** A was restored as B while one of B's machines was down. B was given up, and A was restored again as C, with that machine as a member. It came up and was founded from B's seed.
Once B had a leader, every replica of C stopped. Found by an independent test of the fixes. No release had it.

**Cause.** [L65's](../archive/L65-a-forebear-that-left-no-frame.md) notes have no order, and every founder took each other young cluster for an older one.

**Fix.** A note lists the young forebears that its founder saw. A founder that finds a note or an anchor of its own cluster is not the first, and counts only the clusters in that note.

**Tests.** `TestALateFounderDoesNotTakeALaterClusterForItsForebear`. `TestAFounderLearnsOfYoungForebearsAndOfNoOtherCluster` used to plant an empty note for another founder.
It now runs three founders in turn, and expects the same list of each.

**Cost.** A later founder reads one small object. If the first left no note and has an anchor in the archive, the later ones learn of no young forebear, and need the config's line as it does.
The order is that in which the archive learnt of the clusters, and not that of their seeds: a cluster of which it has no trace yet counts as the later.

## A bare mount point

The same test saw `found --seed` leave its note in an empty mount point, without a warning. If the log has archived segments, an empty archive now counts as one that does not answer
(`TestAFounderDoesNotTakeABareMountPointForTheArchive`). A wrong archive that is not empty still passes, since a seed does not carry the archive's identity.

**Since then.** [Drawn identities](../../decisions/recovery/drawn-identities.md) closed what this entry left open, and says which of its tests were replaced.
