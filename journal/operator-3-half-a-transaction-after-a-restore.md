# operator-3: after a restore, half of a transaction committed

**How it showed.** In an independent test of the operator's tools, a debit was staged and archived, its credit was staged, and every disk was lost. On the restored cluster EndTxn succeeded, with only the debit.

**Cause.** A rescue ended issued client IDs, and left transactions as they were.

**Fix.** A rescued cluster's [first command](the-first-command-after-a-rescue.md) aborts each transaction that is not decided, and gives every transactional ID a producer that nobody holds.
It also forgets the last outcome of a producer with one epoch for many. Otherwise the commit of a transaction that was lost whole would be answered as a repeat of the one before.

**Tests.** `TestHalfOfATransactionCannotCommitAfterARestore`, on real processes. `TestARescueEndsOpenTransactionsAndEveryEpochOfTheirProducers`, `TestALostTransactionIsNotToldTheOutcomeOfAnEarlierOne`.

**Cost.** A rescue cannot know whether a transaction lost anything, so it aborts whole ones too. Flink must then go back to an earlier checkpoint.
A retry of a commit that was kept is refused, unless its producer has an epoch for each transaction and all of it had been published.
