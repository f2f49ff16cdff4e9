# S7: a removed replica's anchor could stop all elections

2027-01-09. Found by reading the manual, which left [the remedy](S7-backup-forges-proofs.md) to the operator.

**How it showed.** On real processes, a user with few rights showed a proof that was made with a removed replica's anchor. After the next restart the two others elected nobody.

**Cause.** The key of the proofs outlived the membership.

**Fix** (`raft/witness.go`).

- A leader replaces the key in the step that commits a removal, before it proves that commit. One that has removed itself leaves it to the next. A cluster with earlier removals gets a new key from its first leader after the upgrade.
- A replica passes keys on only once it knows of every removal that they follow, and never to a removed peer.
- Evidence that rests on a witness is saved and passed on with its proof, and stands only while the current key verifies that. So a replica that missed the new key may believe a thief, but nobody takes that from it, and it forgets at its first peer status.
- A proof has a MAC for each of the last six keys.

| other options | why not |
| --- | --- |
| to raise `proof_key_generation` at each removal | That drops all evidence, true or not, and a machine that is rolled back to before the removal could verify no later proof. It would trade an outage for a loss. |
| to derive each key from the last | The thief can too. |
| to believe a former key up to the removal's position | It could forge another term below that, and stall a replica that is behind. |

**Tests.** `TestARemovedReplicasAnchorStopsNoElection` runs real processes. `TestARemovedReplicasAnchorForgesNoProof`, `TestARemovalUndoesWhatTheAnchorForgedBeforeIt` and `TestAReplicaThatMissedTheNewKeyPassesNoForgeryOn`
fail without the replacement too. The simulator checks that no true evidence is lost by it, as in the scenario `witness-across-a-removal`, but has no such thief.

**A wrong guess.** I took the decoder to skip trailing bytes, so the first version read every proof with two MACs as claiming nothing. No test of a forgery could see that.
`TestAMachineWithAFormerKeyVerifiesLaterProofsAndCannotMakeThem` did.

**Cost.** Up to five more HMACs and 80 more bytes for each proof, after five removals. A false proof costs up to six HMACs, or 36 if it claims a fork. The peer status, the manifest and the anchor have new fields.
A machine whose image was six or more removals old no longer heard witnesses. [S7a](S7a-witnesses-across-removals.md) has since changed these figures.

**Limits.** A former key is still believed about a fork, so that a client of a lost history is turned away. A thief can thus raise that warning falsely.
A replica that missed the removal and hears only the thief is as in [S5](../security/S5-removed-key.md#what-cannot-be-prevented).
