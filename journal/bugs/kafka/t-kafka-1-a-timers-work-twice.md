# t-kafka-1: Streams committed a timer's work twice

**How it showed.** In an independent test with stock clients, a Streams worker was paused inside a punctuator, with 10 payouts staged. Another restored the store, paid them and committed. The first woke and committed too. Apache Kafka gives 10.

**Cause.** In Kafka the new owner's restore waits for the open transaction in the changelog. Here that is invisible, and [a roster aborted](../../decisions/kafka/transactions.md#the-trap-in-streams) only transactions with offsets. This one had none.

| option, by argument | verdict |
| --- | --- |
| Have a changelog's ListOffsets wait for open transactions, or abort them | Streams' assignor asks the same during each rebalance, while sound workers have transactions open. |
| Abort whoever has records in the changelog partition of an input that moves | The log cannot tell which changelog belongs to which input, so it would abort other tasks' sound transactions. |
| Remember the member of an ID's last offsets | This worker had never sent any. |
| **Work out each member's transactional ID** | Chosen. Streams makes it of the group's name, the process's ID, which is in the subscription, and the thread's number, which is in the client ID. |

**Fix.** A Streams group's roster carries those IDs of the threads that have left, and aborts their open transactions.

**Tests.** `TestAStreamsRosterAbortsItsFormerWorkersThoughTheyHaveNoOffsets`, `TestAStreamsThreadsTransactionalIDIsKnownFromItsMember`. The simulator's workers do not use these names.

**Cost.** Each such roster takes to the leader the IDs of those that just left, and of up to 256 before them. It rests on Streams' naming, which was tried only with 4.4. A member that does not fit is passed over.
A worker that sends its first record only after the roster is not stopped. Nor, by reading, is it in Kafka.

## b-txn-3: the first fix fenced bystanders

**How it showed.** In an independent test of that fix, a librdkafka producer `shop-UUID-0` was fenced when the Streams application `shop` started.

**Cause.** The roster named its present threads, and aborted every other ID of that form. The wrong guess was that only Streams makes such IDs.

**Fix.** The coordinator names the threads that its earlier rosters had. A new one learns them from the last logged roster, so a save that was lost is made up for. A roster with no members aborts them too.
Asking also for a record in a changelog was rejected by argument, since a cached store sends none before its commit.

**Tests.** `TestARosterNamesOnlyTheThreadsThatHaveLeft`, and the first test above, in which an unnamed ID of that form now stays open.

**Cost.** The list is in memory. If a thread sends its first record after the roster that dropped it, later rosters abort it only until the coordinator changes.
A roster keeps no users, so another user's producer with the very same ID, UUID and all, is aborted too.
