# operator-6: `retention.bytes` trimmed nothing after a `give-up`

**Found by** an independent test of the operator's tools. A given-up object had held a block of the topic's index. With a limit of 100 KB, the topic kept over 5 MB.

**Cause.** The survey's walk ended at the lost block, so its count never got beyond it.

**Fix.** It passes over the block as over what `delete_old` took, and counts again from there. What it has not counted can only make it keep more, so that is safe even if the block comes back.
To rebuild the block would trim a little sooner, at the price of the leader scanning the archive. The leader still warns when it meets one.

**Test.** `TestRetentionPassesWhatWasGivenUp`.

**Cost.** Nothing beneath the block is trimmed until all of it is beyond the limit.
