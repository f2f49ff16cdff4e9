# W18: a rebuilt batch was saved again under its number

**How it showed.** In [a trial of W12](W12-late-copy-of-a-renumbered-batch.md#records-that-are-dated-anew-in-other-batches) a real sarama 1.43 had records saved twice under one epoch and one number.

**Cause.** kafkajs gives the number of a failed send to its next, so a client that has been seen to do that may save other contents under its latest number ([W2](W2-forgotten-producers.md)). sarama 1.43 keeps a retry's old number under a new epoch,
and so was taken for such a client. When it then rebuilt a saved batch with more records or fewer, and a new date, that passed for its next.

**Fix.** Only epoch 0 may reuse a number. kafkajs never leaves it, and sarama has no stale numbers there. In a later epoch the batch is refused as a conflict, as any other client's is.

**Test.** `TestABatchThatIsRebuiltUnderItsNumberIsNotTakenForKafkaJSsNext` fails without the fix. The trial no longer doubles a record.

**Cost.** That batch fails. No format changes: the leader decides it, and frames are applied as before.
