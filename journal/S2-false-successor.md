# S2: a stranger, a relay or a rehearsal stopped every replica

**How it showed.** Something else took a dead replica's peer address, with any certificate from the same authority, and answered
"superseded". The others exited. So they did for a relay's key, and for one leaderless replica of a rehearsed restore.

**Cause.** Any lone URI counted as another cluster, the second dial checked no name, and whoever answered was believed.

**Fix.** With security, the answer counts only from a certificate that names a replica, not a relay, of a seeded cluster that is neither this one
nor one of its forebears (`checkSuccessor`). The answer now says whether that cluster has a leader. One that has none stops only a replica
that has itself found no leader in the 3.6 s or more since it started (`replica/succession.go`).

**Tests.** `TestOnlyASuccessorsReplicaStopsTheCluster`, `TestAReplicaStopsOnlyWhenTheSuccessorHasALeaderAndItHasNone` and
`TestAReplicaLooksForItsLeaderBeforeItStopsForASuccessor`.

## Any seeded cluster still could

**How it showed.** A rehearsal that had elected a leader stopped every live replica, and so did the key of any seeded cluster under the same authority.

**Fix.** Two rules. A seeded ID now ends in the dead cluster's last four digits, and a certificate that names another ending is not heard at all. And no replica stops until it has itself had no
leader for 3.6 s. A rehearsal is a true copy, so nothing that it says or holds sets it apart from a real restore. What differs is whether the first cluster lives, and its replicas can see that for themselves.

**Tests.** `TestAnotherSeededClusterDoesNotStopThisOne`, and `TestOnlyASuccessorsCertificateStopsAReplicaWithNoLeader`. The second fails if any one condition of `checkSuccessor` on the ID's form or the node is taken out.

**Cost.** A dead cluster's replica stops up to 3.6 s later. A whole majority that is left running after a restore, against the runbook's first step, is no longer stopped: it warns once a minute. It is the same
to itself as a cluster beside a rehearsal, and what it acknowledges stays in its own log, under its own ID. With security, a cluster that an earlier release seeded cannot stop its forebear's replicas.
One unrelated seeded cluster in 65,536 has the same ending by chance. A rehearsal at a member's address still stops a replica that has been without a leader for 3.6 s, which is the same to itself as a leftover.
