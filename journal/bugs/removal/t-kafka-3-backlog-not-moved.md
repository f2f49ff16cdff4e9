# A group that was moved with a backlog missed it (t-kafka-3)

**Found** at 59dc9c7f by an independent test of the Kafka door. 11 of a group's 12 offsets never reached Tideline, so its consumer began at the end and missed 53,900 of 58,800 records.

**Cause.** MirrorMaker translates no offset from before a partition's first offset sync, and by default none of a group named `connect-*`. The guide checked one group by eye, where a missing offset is a missing row.

**Fix.** Once MirrorMaker has stopped, step 4 lists every group's partitions in both clusters, sets those that Tideline lacks to the start, and compares again. Kafka's tools exit with 0 after most errors, so it goes by what they print.
`groups.exclude` now leaves out only `__*`.

**Test.** `TestEcosystemTheGuideKeepsCompressedTopicsAndBacklogs`. Where the first sync falls is a race, so its group stands before the first record that Kafka still has. Another group, which has finished, must keep its place.

**Cost.** Such a group reads those partitions again from their starts.
