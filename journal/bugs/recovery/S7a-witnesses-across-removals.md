# S7a: witnesses went unheard across removals

**Current.** No key is forgotten any more, so a machine hears a witness however old its image is, and keys are replaced at the first 200 removals.

2027-01-09. Both cases came with [the fix of S7](S7-a-removed-anchor.md), and were found by an independent test of it.

## An old key and a new proof

**How it showed.** On real processes with `strict_recovery = false`, two of three machines were rolled back whole across six removals. They ignored a relay's proof, and went on without an acknowledged entry. 59dc9c7f waits.

**Cause.** A proof had MACs for only five former keys.

**Fix** (`wire/proof.go`). Sixteen are kept, and a proof has as many MACs as fit in the 512 bytes that clients accept. All fit while terms are below 2^35 and the log below 512 TiB, and eight always do.
`TestAMachineRolledBackAcrossManyRemovalsHearsAWitness` fails without it.

**Cost.** One HMAC and 16 bytes in each proof for each removal, up to 16. Anchors and peer statuses grow alike. A false proof costs up to 17 HMACs, or 102 if it claims a fork, for which still only five former keys are tried.
An anchor that an unreleased build wrote after six or more replacements of the key no longer decodes.

**What is open.** `TestAMachineRolledBackAcrossSeventeenRemovalsHearsAWitness` is expected to fail. 59dc9c7f had no such limit.

| other options | why not |
| --- | --- |
| a MAC under the first key, for ever | Every removed replica has that key, and a machine cannot tell that it was rolled back, so all would have to believe it. |
| to stop replacing the key after 16 removals | S7 would be back for good in any old cluster, which is likelier than so old an image. |
| signatures, with a chain of keys that the replica asks the witness for | It has no limit, but needs a new exchange with clients and a signature for each commit. Not built. |

## A new key and an old proof

**Cause.** A lagging replica gets the new key in a peer status, with evidence of the removal. The key goes to the anchor at once, and the evidence to the manifest only later.
After a crash between the two, it had neither that evidence nor belief in a true proof from before the removal. This was found by reading, and is shown only in lockstep, with an anchor that the test makes.

**Fix** (`raft/witness.go`). From its start until a peer tells it the keys, a replica believes as many former keys as its log lacks removals. It then forgets what rests on them, and has that peer's evidence instead.
A thief gains no more than against a replica that missed the new key. To believe them until the log catches up would be wrong: a forgery keeps the replica from following anyone.

**Tests.** `TestALaggingReplicaWithTheNewKeyHearsAWitnessFromBeforeTheRemoval` fails without it. `TestALaggingReplicaWithTheNewKeyForgetsAForgeryOnceItHearsAPeer` guards the other side.

**Cost.** Until then, a false proof costs up to 17 more HMACs for each such key.

**A wrong guess.** The second test first asked for an election. It makes its laggard by a rollback, and that pair elects nobody even without a forgery. It now reads the saved evidence.

**A later attempt, undone.** Proofs carried the frame's digest, and a tag for every former key. Its own tests passed, but `TestTheScarceResourceSetsTheRate` then failed with an extra election, which was not traced. No independent test had tried it either. It is in the history, as "Put the frame's digest and every former key in a proof", with its own account. It stopped replacing keys after 200 removals, and still missed a shorter rival.

## Every key is kept

2027-01-10. The attempt that was undone is back. The election that stopped it [was an older fault](../overload/a-full-thread-passed-for-distance.md), which every seed of that test had. The change had only moved its timing.

**Fix** (`wire/proof.go`). A former key adds a tag of 8 bytes, which takes one block of SHA-256, and a verifier computes only its own. The blocks of an anchor and of a relay's manifest have room for 200.
After that the current key stays, which is the second option above with a far later limit.

**What had to change.** The attempt could not read the anchors and saved proofs of 122d1224, which has since been released. An anchor now keeps that layout for its latest 16 keys, and has the rest at its end.
The serial number stays, since a cluster that had already forgotten keys cannot be ordered by how many it has. A saved proof with a chain of MACs still verifies under each of its keys.
Keys that 122d1224 forgot are gone, so images that were over 16 removals old at the upgrade must still be discarded.

**Tests.** `TestAMachineRolledBackAcrossManyRemovalsHearsAWitness` now goes across 17, 200 and 1,001 removals. With 17 it was the marked test of this bug. The case on real processes was not run again.

**Cost.** A proof has 8 bytes for each removal, so at most 2 KiB, and anchors and peer statuses have 16. On a busy machine a proof took 2.7 µs with no former key, 6 with 16 and 44 with 200, once for each commit.
A blind forgery succeeds once in 2^56 tries or less often.
If a manifest has no room for a long proof, it keeps the evidence as a replica's word, without the digest.

**What is open (S7b).** From the 201st removal on, the operator must raise `proof_key_generation`. That is an outage which needs a thief, in place of a loss. `TestAnAnchorForgesNoProofHoweverManyWereRemovedBeforeIt` is expected to fail.
