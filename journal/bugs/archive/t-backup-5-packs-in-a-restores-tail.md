# t-backup-5: a restore called records kept, and gave up their packs

2027-01-09. Found by an independent test of the operator's tools.

**How it showed.** A restore from a state that was ahead of the archive printed a compacted topic's records as `KEPT`. Every read of the topic failed.

**Cause.** Its base lay in the tail that the restore gave up.

**Fix.** [That of t-backup-9](t-backup-9-a-lost-pack-hid-a-table.md), which goes by what is given up and not by who did it.

A collection's packs can lie in the tail too, and their entries are truly lost. The restore now names those under `KEPT`, as `EXCEPT`. The range may begin too early, since it reads none of the base's blocks.

**Tests.** `TestATopicWhosePacksARestoreGivesUpIsKept` and `TestARestoreNamesTheEntriesWhoseOnlyCopyItGivesUp`.

**Cost.** None beyond t-backup-9's.
