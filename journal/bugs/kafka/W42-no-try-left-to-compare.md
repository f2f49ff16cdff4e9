# W42: a new batch failed as unknown because no try was left to compare it

**How it showed.** An independent review of [reading back](W12-late-copy-of-a-renumbered-batch.md#records-that-are-dated-anew-in-other-batches) found it by reading. It was never released.

**Cause.** The door tries a batch eight times at most, and an election or a gap can use up seven. If the eighth brought the leader's request to read back, the door passed that on as "unknown", which no client retries.

**Fix.** It answers `NOT_ENOUGH_REPLICAS`, and the client's retry is compared.

**Test.** `TestANewBatchIsSentAgainIfNoTryIsLeftToCompareIt` fails without the fix.

**Cost.** None.

**Review.** A second independent review found no fault. The answer counts toward no five failures, and becomes a timeout if an earlier try is in doubt. The test fails with the fix undone.
