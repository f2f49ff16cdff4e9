# K10: a batch that its producer gave up on can join the next transaction

**Open.** The manual admitted it. `TestABatchThatWasGivenUpDoesNotJoinTheNextTransaction` shows it in the planner. No fix has been built, and what follows is argument.

**Cause.** Before KIP-890 a Produce names only an epoch and a sequence number. If a batch never arrived, and the producer aborts without a new epoch, the next transaction's first batch has the same two.

| idea | doubt |
| --- | --- |
| Refuse a connection that is older than the last EndTxn's | A sound producer keeps its connections for Produce across transactions, and they can be at other nodes. |
| Have each connection ask again once in each transaction, as a late EndTxn does | It would cost every transaction a retry's pause. |
| Do that only in an epoch that has had an abort | Sound producers would seldom pay. The row would have to remember the abort, and each stock client would need a trial of the retry. This is the one to try. |
