# S7a: witnesses went unheard across removals

2027-01-09. **Fixed,** at the second attempt. Both cases came with [the fix of S7](S7-a-removed-anchor.md), and were found by an independent test of it.

## An old key and a new proof

**How it showed.** On real processes with `strict_recovery = false`, two of three machines were rolled back whole across six removals. They ignored a relay's proof, and went on without an acknowledged entry. 59dc9c7f waits.

**Cause.** A proof had MACs for only five former keys.

**First fix** (`wire/proof.go`). Sixteen are kept, and a proof has as many MACs as fit in the 512 bytes that clients accept. All fit while terms are below 2^35 and the log below 512 TiB, and eight always do.
`TestAMachineRolledBackAcrossManyRemovalsHearsAWitness` fails without it.

**Cost.** One HMAC and 16 bytes in each proof for each removal, up to 16. Anchors and peer statuses grow alike. A false proof costs up to 17 HMACs, or 102 if it claims a fork, for which still only five former keys are tried.
An anchor that an unreleased build wrote after six or more replacements of the key no longer decodes.

**What that left.** A machine that was rolled back across 17 removals still heard no witness. 59dc9c7f had no such limit.

| other options | why not |
| --- | --- |
| a MAC under the first key, for ever | Every removed replica has that key, and a machine cannot tell that it was rolled back, so all would have to believe it. |
| to stop replacing the key after 16 removals | S7 would be back for good in any old cluster, which is likelier than so old an image. |
| signatures, with a chain of keys that the replica asks the witness for | It has no limit, but needs a new exchange with clients and a signature for each commit. Not built. |

## Every key is kept

**Fix** (`wire/proof.go`). No key is ever forgotten. The 512 bytes were no real limit, since this release refuses older clients anyway. A former key now adds a tag of 8 bytes, which takes one block of SHA-256, and a verifier computes only its own.
The blocks of an anchor and of a relay's manifest have room for 200. After that the current key stays, which is the second option above with a far later limit.

**Tests.** `TestAMachineRolledBackAcrossManyRemovalsHearsAWitness` now goes across 17, 200 and 1,001 removals, which is more than there are IDs. With 17 it was the marked test of this bug. The case on real processes was not run again.

**Cost.** A proof has 8 bytes for each removal, so at most 2 KiB, and anchors and peer statuses have 16. A blind forgery succeeds once in 2^56 tries or less often. Anchors of unreleased builds no longer decode.
If a manifest has no room for a long proof, it keeps the evidence as a replica's word, without the digest.

**What is open (S7b).** From the 201st removal on, S7 is back as in 59dc9c7f: the operator must raise `proof_key_generation`. That is an outage which needs a thief, in place of a loss. `TestAnAnchorForgesNoProofHoweverManyWereRemovedBeforeIt` is expected to fail.

## A new key and an old proof

**Cause.** A lagging replica gets the new key in a peer status, with evidence of the removal. The key goes to the anchor at once, and the evidence to the manifest only later.
After a crash between the two, it had neither that evidence nor belief in a true proof from before the removal. This was found by reading, and is shown only in lockstep, with an anchor that the test makes.

**Fix** (`raft/witness.go`). From its start until a peer tells it the keys, a replica believes as many former keys as its log lacks removals. It then forgets what rests on them, and has that peer's evidence instead.
A thief gains no more than against a replica that missed the new key. To believe them until the log catches up would be wrong: a forgery keeps the replica from following anyone.

**Tests.** `TestALaggingReplicaWithTheNewKeyHearsAWitnessFromBeforeTheRemoval` fails without it. `TestALaggingReplicaWithTheNewKeyForgetsAForgeryOnceItHearsAPeer` guards the other side.

**Cost.** Until then, a false proof costs one more check for each such key.

**A wrong guess.** The second test first asked for an election. It makes its laggard by a rollback, and that pair elects nobody even without a forgery. It now reads the saved evidence.
