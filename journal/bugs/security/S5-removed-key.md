# S5: a removed replica's key could still ruin the log

**How it showed.** By reading, and then in tests. Raft ignored a removed replica, but its `Replicate` was taken apart first, and the proof
in it became evidence that stopped every later election. Its bundles were cached, its requests for repair were answered, and its
certificate opened the live page's data. Gateways never learned of a removal.

**Fix.** A replica, relay or gateway drops every envelope from a replica whose removal it knows to be committed, before any part sees it.
The peer port passes on only which run called, so that it is told to stop, and hangs up. The HTTP door refuses the certificate.

**Tests.** `TestARemovedReplicaPlantsNoEvidence` and `TestARemovedReplicasKeyOpensNothing`.

**Cost.** `Beacon` has a new field.

## Through an empty or old disk

**How it showed.** A node that did not know of the removal believed the thief, and passed the false evidence on to replicas that did.

**Fix** (`replica/vetting.go`). Pulses and beacons list the removed replicas. Until it is admitted, a node handles nothing from a replica unless more of the others speak for it than against it.
A peer with no log has no say. The latest pulse is held and not dropped, so a restart takes no longer once two peers are heard. A thief that speaks first waits, and one that accuses the others is outvoted.
A replica also saves its commit position at once when that passes a removal, so that a restart does not make it unsure.

**Tests.** `TestARemovedReplicaPlantsNoEvidenceThroughAnEmptyDisk` and `TestARemovedReplicaGainsNothingBySpeakingFirst`.

**Cost.** A field in `Pulse`, in protocol 7. A restarted node that hears one peer, and knows of others, waits 0.3 s before it heeds that peer. An empty one waits 2.4 s. A lost voter that still has
a log waits for a second peer. What a peer says in that time is not saved.

### What cannot be prevented

In run A, 2 is down and 1 and 3 restart after a power cut. They are a majority of three, and must resume (promise 5), so 1 must believe 3. In run B, 3 was replaced while 1 was down, its key
was stolen, and 1 starts out of reach of the others. The thief replays run A, and 1 has the same disk and messages. With five, let a second replica have missed the removal too.
For an empty disk, let 3 be the only voter in run A, with a config at 1 that lists machines which are gone or yet to come. It must be rebuilt with no operator.

Nor can the others refuse what 1 then says. It might have heard 3 before the removal, and be needed for their majority. Only a new authority closes this, and docs/security.md says to make one
after a theft. Two stolen keys can also speak for each other. `TestARemovedReplicaPlantsNoEvidenceThroughANodeThatIsCutOff` shows what is left, and is expected to fail.

**Review.** An independent review found that a thief who accused the others was not outvoted by two of them: its word cancelled that of each in favour of the other. One pulse thus kept a restarted replica out
of a bare majority for the rest of its run. A replica that all the others accuse, two at least, now has no say. The third case of `TestARemovedReplicaGainsNothingBySpeakingFirst` fails without that.
So two stolen keys can silence a single true peer, which they could already do by speaking first.

## A cluster that has shrunk to two

A lost voter that still has a log waits for a second peer, and two voters have none. If it was rolled back, that costs nothing: one intact disk of two is no majority, so the cluster stops
anyway, as it does if the directory is emptied (`TestAClusterThatShrankToTwoStopsWhenEitherDiskIsLost`). But one that is only damaged could count in an election by all. If the damage hides the removal,
and its config still lists the removed replica, it never heeds its peer. To believe that peer's word of the removal would let a thief say the same, so it waits for the operator to correct the config.

Damage can hide the removal only until the next checkpoint, which used to take 10 s, or minutes with a large state. A removal that leaves two voters is now followed by a checkpoint at once, which is its whole cost.
`TestADamagedVoterOfAClusterThatShrankToTwoRejoins` fails without that. It also damages a frame after the removal, since the disk would otherwise no longer be lost.

That only makes the bug rarer. A crash before the checkpoint is on disk ends as before: `TestADamagedVoterRejoinsThoughNoCheckpointSaysThatItsClusterShrankToTwo` is expected to fail, and shows the remedy.
To close it, the manifest would have to name the removal before the voter acknowledges its frame, and take that back if the frame is cut.

## An empty disk believes no stranger

2027-01-08. The proof above assumed that a sole voter's new replica must join with no operator, whatever its config lists. That was a choice. An empty replica now heeds a lone peer only if it has heard from most of its `[[members]]`.
`TestARemovedReplicaPlantsNoEvidenceThroughANodeThatIsCutOff` is an ordinary test.

**Cost.** A replica that joins a single voter, with a config that also lists machines which are gone or yet to come, waits and says what to correct. One of 300 seeds met that, and the simulated operator now does as the warning says.

`member remove` and `replace` say that a key is revoked only once every node's saved commit position has passed the removal. What is left cannot be prevented: an intact disk that missed the removal and hears only the thief, which that report names.
An empty relay still heeds a lone replica after 0.3 s, since a gateway is always empty and may reach only one.

## The operator introduces a sole voter

2027-01-08. That cost was met by [anyone who replaced a sole voter twice](../../reviews/a-trial-from-the-manual.md#a-sole-voter), since `add-host` lists removed replicas too. A flag to list fewer was no fix, and is gone. Three cures were considered:

- To believe the lone peer's own list of removals, or the peer with the highest ID. A thief can offer both.
- To have `add-host` ask the cluster. It would then need a login, and could not run beside an authority that is kept offline.
- **Chosen:** `member add` is already logged in to both. While the learner has no leader, it tells that one who leads (`IntroduceRequest`). The word needs an admin, lasts for one run, and overrules no peer that speaks against the member.

`TestASoleVoterIsReplacedTwice` runs it on real processes. With `--no-wait` nothing is said, and the learner's warning asks for the command again.
