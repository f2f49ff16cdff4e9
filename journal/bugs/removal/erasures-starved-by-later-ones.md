# Later erasures kept earlier ones from ending

**Current.** Fixed: the leader ends the erasures that every member has wiped, though more have been collected since.

2027-01-10. Found by an independent test on real processes, with a steady flow of erasures and one slow disk. After 176 s the voters had wiped 141, 141 and 133, and none had ended.

**Cause.** The leader waited until every member had wiped all that was collected, and each collection moved that mark. It is in 122d1224 too, whose collections were seldom quicker than a wipe.

**Test.** `TestErasuresEndThoughAReplicaIsAlwaysACollectionBehind`.
