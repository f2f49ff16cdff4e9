# access-4: with 10,000 users, a removal took 5 s to reach an edge

2027-01-09

**Found by** an independent test of users and rights.

**How it showed.** One user was changed, and another then removed. At an edge, that one read entries that were saved 4.7 s after every replica had shut it out.

**Cause.** A source sent its whole list at each change, and then waited 500 µs for each user in it before the next.

**Fix.** A report is the change from a version that the subscriber has named. Each node keeps its last 16 versions, which share their unchanged users. The whole list is just the change from no users, so there is one kind of report.
The wait now goes by the size of the report that is to be sent. A subscriber names its new version at once, so that the next report builds on it.

To forward the log's own commands was the first thought. But a node takes its users from its log, from snapshots and from its source in turn, and only the first has commands.

**Test.** `TestARemovalAmongManyUsersSoonReachesAnEdge`, in internal/core/replica. The simulator already checks that every list which a node adopts is one that the log has had.

**Cost.** Up to 1.3 MB for the versions, and a changed message.
