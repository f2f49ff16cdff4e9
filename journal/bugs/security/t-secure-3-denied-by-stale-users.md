# t-secure-3: a node denied by users that it knew to be stale

**Current.** A node calls a login wrong, or denies a right, only if it has a source and a leader confirmed its users within two seconds.

2027-01-09. Found by an independent test of a secured cluster, on real processes.

**How it showed.** A node was down while a right was granted, and started before there was a leader. Reads there were denied, which clients take as final.

**Cause.** A failed login heeded `UsersAreCurrent`, and a lacking right did not.

**Fix.** The session, which all three doors use, answers "unavailable" in place of "denied" while its users are not current.
The Kafka broker's own checks of groups and transactions' topics do not pass through there, and a second independent test was denied by them.
They now hang up instead, as does its check for an admin, and a commit fails no transaction by such rights.

**Test.** `TestANodeThatHasNotHeardWhoTheUsersAreDeniesNothing`. Its first version passed without the fix, since the Go client says "unavailable" by itself when it finds no leader. It now asks the node directly, at both doors.

**Cost.** A true denial waits until the node has heard from the cluster.

## 2027-01-10: a node that is cut off

**How it showed.** An independent test cut a replica off from its peers, and added a user. Six seconds later that replica, which knew that it had no leader, answered 401 and `SASL_AUTHENTICATION_FAILED`.

**Cause.** One [lease of five minutes](access-2-a-lease-on-the-users.md) governed both allowing and denying. To allow by old users gives away only what the node already has. To deny by them stops a good client for good.

| option | verdict |
| --- | --- |
| Shorten the lease | Plain reads would stop at every long election. |
| Ask the leader before each denial | It is exact. But any stranger could make a node ask, and rights are judged on a poller's thread, which cannot wait. |
| **A second, short bound for denials** | Reports already carry their age, so it needs no message. |

The bound is five of the feed's pauses, since each level of relays adds one. A node with no source does not wait for it.
A topic that a catalog marks as denied was a denial that the first fix missed, and so was the HTTP door's own check for an admin.

A flag that the replica clears was not enough. A paused node's doors can run before its replica does, and would judge the logins that had queued meanwhile. So the replica repeats the flag, and the keyring lets it run out.

**What is left.** A user who is added just after a cut can be called wrong there until the node misses its leader, and for up to two seconds at a relay. So can one who logs in before the change has reached a connected node,
for which `tideline user` waits.

**Tests.** `TestUsersAreFreshOnlyAtNodesThatHearFromALeader`, `TestNoPasswordIsWrongAtANodeWhoseReplicaHasStalled` and `TestANodeThatHasLostItsPeersCallsNoLoginWrongAndDeniesNothing`.
The simulator requires every node's users to be fresh once its faults have ended.
