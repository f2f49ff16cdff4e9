# S2: a stranger, a relay or a rehearsal stopped every replica

**How it showed.** Something else took a dead replica's peer address, with any certificate from the same authority, and answered
"superseded". The others exited. So they did for a relay's key, and for one leaderless replica of a rehearsed restore.

**Cause.** Any lone URI counted as another cluster, the second dial checked no name, and whoever answered was believed.

**Fix.** With security, the answer counts only from a certificate that names a replica, not a relay, of a seeded cluster that is neither this one
nor one of its forebears (`checkSuccessor`). The answer now says whether that cluster has a leader. One that has none stops only a replica
that has itself found no leader in the 3.6 s or more since it started (`replica/succession.go`).

**Tests.** `TestOnlyASuccessorsReplicaStopsTheCluster`, `TestAClusterWithALeaderStopsOnlyForASuccessorThatHasOne` and
`TestAReplicaLooksForItsLeaderBeforeItStopsForASuccessor`.

**Cost.** A replica of a dead cluster runs on until the new one has a leader. A rehearsal that elects a leader at a live member's address
cannot be told from a real restore, and still stops the live cluster. Nothing proves descent: a stolen replica key of another
seeded cluster under the same authority would be believed, if its thief also held a member's address.

**Review.** A rehearsal with a leader and a stolen key say the same on the wire. `TestAnotherSeededClusterDoesNotStopThisOne` shows both, and is expected to fail.
