# H37: a test left a peer's bytes unread for over a second

2027-01-05

**How it showed.** Under the race detector on crowded cores, `TestASpoolNeverBlocksAndLosesNothing` failed in 1 run of 3 with "write: connection timed out".

**Cause.** The test was wrong. It spools 32 MiB before it reads any, and it wrote on a connection from `TCP.Dial`. The kernel ends such a connection once its window has been
closed for a second, [as it is meant to](../../decisions/consensus/peer-connections.md). So the test passed only if it could copy 32 MiB in about that time, which is nothing that a spool promises.

**Fix.** It writes on the accepted end, which is of the same type and has no such limit. The bytes, the order of steps and the verdict are the same.
`TestBlackHoledConnectionIsReplaced` still tests the limit.

**Test.** With a pause of 3 s put in by hand before the first read, the old test failed and the new one passed.

**Cost.** None. No product code changed.
