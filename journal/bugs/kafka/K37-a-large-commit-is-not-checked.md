# K37: a large commit was not checked again

**How it showed.** By reading the manual and [the journal](../../decisions/kafka/transactions.md). A record was published after `max.message.bytes` had been lowered below it, or its user's right taken away.

**Cause.** Only a commit that fits one append was checked as an append, and no piece may be refused.

**Fix.** The decision checks. The request names the transaction's partitions, which are judged as an append's are, and the leader requires that they cover all that it wrote. It holds each batch to its topic's settings. A refusal aborts the transaction.
To look for records without keys then would expand up to 256 MiB on the leader's thread. So a batch that has one is logged as `StageKeylessTxn`, and the row remembers.

**Tests.** `TestALargeTransactionIsHeldToItsTopicsSettingsAtItsCommit`, and `TestALargeTransactionIsHeldToItsUsersRightsAtItsCommit` on real processes.

**Cost.** A flag for each of a row's partitions. Batches that 0.1.0 staged count as having keys.
