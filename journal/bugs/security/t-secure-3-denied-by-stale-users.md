# t-secure-3: a node denied by users that it knew to be stale

2027-01-09. Found by an independent test of a secured cluster, on real processes.

**How it showed.** A node was down while a right was granted, and started before there was a leader. Reads there were denied, which clients take as final.

**Cause.** A failed login heeded `UsersAreCurrent`, and a lacking right did not.

**Fix.** The session, which all three doors use, answers "unavailable" in place of "denied" while its users are not current.
The Kafka broker's own checks of groups and transactions' topics do not pass through there, and a second independent test was denied by them.
They now hang up instead, as does its check for an admin, and a commit fails no transaction by such rights.

**Test.** `TestANodeThatHasNotHeardWhoTheUsersAreDeniesNothing`. Its first version passed without the fix, since the Go client says "unavailable" by itself when it finds no leader. It now asks the node directly, at both doors.

**Cost.** A true denial waits until the node has heard from the cluster.
