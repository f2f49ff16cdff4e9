# S2: a stranger, a relay or a rehearsal stopped every replica

**How it showed.** Something else took a dead replica's peer address, with any certificate from the same authority, and answered
"superseded". The others exited. So they did for a relay's key, and for one leaderless replica of a rehearsed restore.

**Cause.** Any lone URI counted as another cluster, the second dial checked no name, and whoever answered was believed.

**Fix.** With security, the answer counts only from a certificate that names a replica, not a relay, of a seeded cluster that is neither this one
nor one of its forebears (`checkSuccessor`). The answer now says whether that cluster has a leader. One that has none stops only a replica
that has itself found no leader in the 3.6 s or more since it started (`replica/succession.go`).

**Tests.** `TestOnlyASuccessorsReplicaStopsTheCluster`, `TestAClusterWithALeaderStopsOnlyForASuccessorThatHasOne` and
`TestAReplicaLooksForItsLeaderBeforeItStopsForASuccessor`.

## Any seeded cluster still could

**How it showed.** A rehearsal that had elected a leader stopped every live replica, and so did the key of any seeded cluster under the same authority.

**Fix.** Two rules, of which the first has [since been replaced](#four-digits-were-the-wrong-evidence). A seeded ID now ends in the dead cluster's last four digits, and a certificate that names another ending is not heard at all. And a rehearsal is a true copy, so only the operator
can set it apart: `--rehearsal` gives it an ID that begins with `5eed7e57`. Such a cluster names no forebear to a replica or a client, and its certificate is not heard either. So does any that is restored from it.

**Tests.** `TestASuccessorStopsALiveMajorityAndARehearsalDoesNot`, `TestAnotherSeededClusterDoesNotStopThisOne`, and `TestOnlyASuccessorsCertificateStopsAReplicaWithNoLeader`. The second fails if any one condition of `checkSuccessor` on the ID's form or the node is taken out.

**Cost.** A flag. A seed that is made without it is a real one, and the command says what that will do. One unrelated seeded cluster in 65,536 has the same ending by chance, and a thief of its key would be believed.

**Review.** An independent review found that the first form of this fix broke promise P53. It stopped only a replica that had no leader, so an old majority that was left running after a real restore went on
acknowledging entries which the successor would never have. A rehearsal could still stop a replica that was cut off, and take over a client that had just started. The flag replaces that rule, and the first test above fails under it.

## Four digits were the wrong evidence

**How it showed.** The ID of a cluster that an earlier release seeded has a random ending. So with security it no longer stopped its forebear's upgraded replicas, which answered from the dead
history and took appends. And one unrelated seeded cluster in 65,536 had the right ending by chance.

**Cause.** An ID has no room to name another, and nothing tells an old ID from a new one.

**Fix.** The ending is gone, and the certificate names each forebear in full. `certify` takes them from `security.forebears`, and refuses a successor that has none. The commands that make a seed print that line,
and `found` refuses a list that lacks the dead cluster. A certificate that names forebears is heard by only those. One that names none is heard as 373dcb2 heard it.

**Tests.** `TestASuccessorThatAnEarlierReleaseSeededStopsItsForebear`, `TestASuccessorThatAnEarlierReleaseCertifiedIsHeard`, `TestAKeyCanStopOnlyTheForebearsThatItsCertificateNames` and
`TestASuccessorGetsNoCertificateThatNamesNoForebear`.

**Cost.** A line in the config after a rescue with security, which a cluster that an earlier release seeded needs at its next renewal. Earlier releases ignore the new names in a certificate.
And the old certificates of unrelated seeded clusters are heard again, as they are by 373dcb2.

**Review.** An independent review found that `found` checked the config's list, and not the certificate. One that was made from another copy of the config, with the list of an earlier
rescue, passed, and the dead cluster's replicas then never stopped. It now checks both (`TestAReplicaOfADeadClusterIsToldSo`). And an `add-host` that was refused for want of the list left its config
behind, from which the next one copied its settings, and so was refused too (`TestAnEnrolmentThatIsRefusedLeavesNoConfig`).

## What cannot be told apart

In run A, 373dcb2 restores this cluster as X, and certifies X. In run B it restores some other cluster, draws the same ID, and certifies that; a thief takes the key, and sends what X's replica sends in A.
This cluster's disks, and every byte that it receives, are the same in both runs. The successor may still run 373dcb2, so it can be asked for no further proof. A must stop, so B does.
The same holds for a rehearsal that 373dcb2 made. To stop in both costs an outage that needs a thief or a mistake. To go on in both loses acknowledged entries.
`TestAnUnrelatedClusterThatAnEarlierReleaseCertifiedIsNotHeard` is expected to fail. Such certificates last two years.

## Closed by refusing old programs

The proof above needs a successor that still runs 373dcb2. Older peers are now refused at the handshake, so run A can be changed: a seeded replica refuses to start, or to reload, with a certificate
that names no predecessor, and nobody hears one. To stop hearing it without the refusal would have left a dead cluster taking appends. The cost is one `certify` for each replica of such a cluster, at the upgrade.

`TestACertificateThatNamesNoPredecessorIsNeitherHeardNorUsed` replaces the expected failure. `TestASuccessorThatAnEarlierReleaseCertifiedIsHeard` and
`TestASuccessorThatAnEarlierReleaseSeededStopsItsForebear` required the opposite, of a replica that can no longer run, and are deleted.
