# t-kafka-1: Streams committed a timer's work twice

**How it showed.** In an independent test with stock clients, a Streams worker was paused inside a punctuator, with 10 payouts staged. Another restored the store, paid them and committed. The first woke and committed too. Apache Kafka gives 10.

**Cause.** In Kafka the new owner's restore waits for the open transaction in the changelog. Here that is invisible, and [a roster aborted](transactions.md#the-trap-in-streams) only transactions with offsets. This one had none.

| option, by argument | verdict |
| --- | --- |
| Have a changelog's ListOffsets wait for open transactions, or abort them | Streams' assignor asks the same during each rebalance, while sound workers have transactions open. |
| Abort whoever has records in the changelog partition of an input that moves | The log cannot tell which changelog belongs to which input, so it would abort other tasks' sound transactions. |
| Remember the member of an ID's last offsets | This worker had never sent any. |
| **Work out each member's transactional ID** | Chosen. Streams makes it of the group's name, the process's ID, which is in the subscription, and the thread's number, which is in the client ID. |

**Fix.** A Streams group's roster carries those IDs, and aborts each open transaction whose ID has that form and is not among them.

**Tests.** `TestAStreamsRosterAbortsItsFormerWorkersThoughTheyHaveNoOffsets`, `TestAStreamsThreadsTransactionalIDIsKnownFromItsMember`. The simulator's workers do not use these names.

**Cost.** One ID for each member in each such roster. It rests on Streams' naming, which was tried only with 4.4. If any member does not fit, nothing more is aborted than before.
A worker that sends its first record only after the roster is not stopped. Nor, by reading, is it in Kafka.
