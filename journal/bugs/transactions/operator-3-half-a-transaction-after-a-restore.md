# operator-3: after a restore, half of a transaction committed

**How it showed.** In an independent test of the operator's tools, a debit was staged and archived, its credit was staged, and every disk was lost. On the restored cluster EndTxn succeeded, with only the debit.

**Cause.** A rescue ended issued client IDs, and left transactions as they were.

**Fix.** A rescued cluster's [first command](../../decisions/archive/the-first-command-after-a-rescue.md) aborts each transaction that is not decided, and gives every transactional ID a producer that nobody holds.
It also forgets the last outcome of a producer with one epoch for many. Otherwise the commit of a transaction that was lost whole would be answered as a repeat of the one before.

**Tests.** `TestHalfOfATransactionCannotCommitAfterARestore`, on real processes. `TestARescueEndsOpenTransactionsAndEveryEpochOfTheirProducers`, `TestALostTransactionIsNotToldTheOutcomeOfAnEarlierOne`.

**Cost.** A rescue cannot know whether a transaction lost anything, so it aborts whole ones too. Flink must then go back to an earlier checkpoint.
A retry of a commit that was kept is refused, unless its producer has an epoch for each transaction and all of it had been published.

## b-txn-1: the fix kept Flink from starting

**How it showed.** In an independent test of the fix, after a forced restart that lost nothing, a Flink job restarted 57 times in 70 s with InvalidPidMappingException.

**Cause.** Flink commits its checkpoint's transactions again. The row's new producer was unrelated to the old one, which was told "never issued" and not "fenced". The wrong guess was that any refusal would do. Flink passes over only the second.

**Fix.** A producer whose ID lies a rescue's leap below its row's is fenced. Fencing every lower ID was written first, and taken back: it changes the answer for an ID that expired and was made again, and for another user's producer.
A transactional ID that only the lost part had has no row, and is still told "never issued".

**Tests.** The three above asserted the wrong code. They now require "fenced", as strictly.

**That let Flink lose output in silence.** From a checkpoint whose transaction the rescue had aborted or lost, it started too.
So the row now keeps the first producer whose transaction was not kept. A commit by that one or a later one, or of an ID that only the lost part had, is told "never issued", and Flink fails. An earlier one is still "fenced".

`TestAfterARescueOnlyACommitThatWasKeptIsCalledFenced` shows it. The two tests above that commit an aborted transaction now require "never issued" again, as strictly.
With Flink 2.0 and a forced restart from a replica that was behind, once each: before, 10 of 30 records were missing, and now the job fails and writes nothing. After a rescue that lost nothing it still starts.
A producer with one epoch for many transactions may still get "fenced" for a lost one, and so may one from before an earlier rescue. Only Flink is known to pass over that, and it takes an epoch for each.
