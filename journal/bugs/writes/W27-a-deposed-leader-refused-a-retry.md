# W27: a deposed leader refused the retry of a saved append

**How it showed.** A review of the shares of the disk had a replaced leader refuse an append that its successor had saved.

**Cause.** It answered at once, without confirming that it still led.

**Fix.** The refusal waits for its round.

**Test.** `TestADeposedLeaderDoesNotRefuseTheRetryOfASavedAppend` fails without it.

[S10](../storage/S10-shares-of-the-disk.md) has more.
