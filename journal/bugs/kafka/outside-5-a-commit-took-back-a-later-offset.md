# outside-5: a transaction's commit took back a later offset

**How it showed.** In an independent test, a transaction staged offset 10, a plain commit of 20 was acknowledged, and the transaction committed. The group was at 10. Apache Kafka 4.4 keeps 20.
An operator's reset and OffsetDelete were undone in the same way.

**Cause.** The commit applied its staged offsets, whatever had come since.

**Fix.** A staged offset ranks by when it was staged. A later change to its partition or its group makes it *void*, and the commit leaves it out (`state/txn_offsets.go`).

- *The report's fix was to remove the staged offset.* But that offset is also what aborts the transaction when its input goes to another member. A worker with auto-commit left on would have lost that fence.
- *My first plan was that any commit voids all that is staged.* Then of two transactions that stage 10 and 20, and commit in that order, the 10 would stand. So each offset keeps the number of its step.
- Only staging has a new tag. What was staged under the old one is never overtaken by a commit, so old logs replay as they did, with no new tag for plain commits or for riders.

**Tests.** `TestAStagedOffsetOverridesNoLaterCommitOrDeletion` and `TestOfTwoTransactionsOffsetsTheOneStagedLaterStands` failed before. `TestAnOverriddenOffsetStillAbortsItsTransactionWhenTheInputMoves` guards the fence.

**Cost.** A new tag, and two fields for each staged offset in the state. A commit looks through the offsets that are staged for its group; that was not measured.
A transaction that is open across the upgrade keeps the old behaviour.
