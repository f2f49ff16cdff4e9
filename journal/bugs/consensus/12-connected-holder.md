# Entries were lost while their intact holder was connected

Found at a6f969f, and fixed in 351f09f.

**How it showed.** After an unwitnessed rollback the holder won the election, could not commit in 1.2 s over a slow link, and was replaced by three
replicas without the entries. Up to 9,532 were lost. In the simulator, voters resumed without entries that they had been told were committed.

**Cause.** Every wait for another replica was bounded for the sake of promise 5, even a wait for what was known to be committed.

**Fix.** [Evidence of a commit](../../decisions/recovery/evidence-of-a-commit.md) is passed on, saved, and waited for without limit. The checker no longer excuses such a loss.

**Test.** The scenarios `known-committed`, `evidence-outlives-its-bearer` and `holder-too-slow-for-a-snapshot`.
[L12](../recovery/L12-connected-holder-or-relay.md) says which need the fix, and what is left.

**Cost.** Appends wait until the holder has delivered, which on a slow link misses promise 5. The manifest gained fields.

**Review.** The first plan passed 10 of 10 seeds with no loss. On real processes the audit's `holder` and `lone-holder` lost nothing, once each at 0.3
of their load.
