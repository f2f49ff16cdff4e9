# B24, K72 and stop-1: shortfalls that only the manual told of

2027-01-09. **Open, and no fix was tried.** Found by [reading the documents against the promises](the-documents-against-the-code.md).

- **B24.** An EndTxn on a new connection is refused once, since with one epoch for many transactions it may be a late copy that would end the next. kafkajs does not retry that, so an election can fail its commit. To believe it would risk committing half of a transaction.
- **K72.** An ID's row keeps one outcome. Once another producer has used the ID, the earlier one's retried commit is told that it is fenced, though a first try may have committed. Kafka's protocol [has no final "unknown"](../bugs/transactions/K13-a-commit-after-its-id-expired.md#still-open).
- **stop-1.** A stop has 5 s, and [the forwarding of Kafka's clients](../bugs/kafka/H8b-a-rolling-restart.md) then takes 2 more. So a stop that needs over 3 s misses the promised 5. To cut the forwarding short would bring back franz-go's pause in just those stops. [Since fixed](../bugs/operating/stop-1-a-slow-stop-lingered.md).

`TestACommitOnANewConnectionNeedsNoRetry` shows B24. `TestACommitIsNotCalledFailedThoughItsIDHasAnotherProducer` shows K72. Both are expected to fail.
