# K37: a large commit is not checked again

2027-01-09. **Open.** Found by reading the manual and [the journal](transactions.md).

**How it showed.** A record was published after `max.message.bytes` was lowered below it. Rights have no marked test.

**Cause,** from reading. Only a commit that fits one append is checked as an append.

**To try.** No fix has been built. Check at the decision.

**Test.** `TestALargeTransactionIsHeldToItsTopicsSettingsAtItsCommit`.
