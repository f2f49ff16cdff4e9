# S7: a backup and any password could stop all elections

**How it showed.** By reading. The manifest held the key of the proofs of commits. A client that showed a proof of a commit that never happened, made with that
key, planted evidence which no log could meet.

**Cause.** A secret was kept with the data, which operators are meant to copy.

**Fix.** The key is kept in the anchor, which is left out of backups, and the archive's copy of the anchor omits it. A key that an older release left in a manifest is never used again,
so the backups that exist are harmless too. A replica whose anchor is missing learns the key from its peers, as an empty one does.

**Tests.** `TestABackupHoldsNothingThatForgesAProof` and `TestTheArchiveIsNotGivenTheProofKey`.

**Cost.** Two fields at the end of an anchor's record. The first leader after an upgrade makes a new key, so proofs from before it count for nothing at that one start.
An image of a whole machine still has the key, as it has the replica's certificate. `proof_key_generation` remains for that.

**Review.** An independent review read the paths of a missing and a vouched anchor, and found no fault. Such a replica cannot judge a proof until a peer's pulse gives it the key, and until it is admitted it calls none false.
