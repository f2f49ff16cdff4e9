# A leader could seal a frame that no follower would take

Found at a6f969f, and fixed in 351f09f.

**How it showed.** With two limits shrunk, one user's expiries made a frame of over 16 MiB. Every later leader sealed the same, and no append was
saved again.

**Cause.** Expiries were bounded in number, and not in bytes.

**Fix.** They are bounded in bytes, every estimate of a size is an upper bound, and sealing [asserts the limit](../../decisions/security/quotas.md#wrong-guesses).

**Test.** `TestExpiriesAreBoundedInBytes` and `TestNoLimitLetsALeaderSealAFrameThatIsTooLarge`.

**Cost.** None.

**Review.** The tests passed. The first reproducer, which needs a patched build, was not run again.
