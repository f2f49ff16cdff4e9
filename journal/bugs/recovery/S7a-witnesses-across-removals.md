# S7a: witnesses went unheard across removals

2027-01-09. **Narrowed, and open.** Both cases came with [the fix of S7](S7-a-removed-anchor.md), and were found by an independent test of it.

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
