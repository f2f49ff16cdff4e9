# An erasure takes only what was asked

**Current.** An erasure settles its ends first, never moves a stream's start, and aborts only those open transactions that hold a record which it is to take.

2027-01-10. An independent review showed two faults on real processes, and neither needs a failure.

## It trimmed

An erasure from offset 0 also trimmed, so that readers would start after it. A group had read 2 of 20 records, and the first five were erased. Its offset then lay before the start.
librdkafka's default `auto.offset.reset` goes to the end, so it got none of the 15 live records, and no error.

The trim is gone. Such an erasure leaves a gap, as one from offset 1 always did, and every consumer passes a gap. The cost is that the topic's earliest offset stays where it was, and that a read
from the oldest entry walks the stream's index over the gap. Whoever wants the start moved can trim.

## It waited, and then took more

An erasure with no end waited for the open transactions of its partitions, and read the ends afterwards. `erase --all` so took ten entries that were appended 10 s after it was typed.
The wait could last for 24 hours, also [for a user who had been removed](../../bugs/transactions/t-untried-1-a-removed-users-transaction.md).

| option | verdict |
| --- | --- |
| Settle the ends first, and still wait | The awaited records land beyond the ends, so the wait would gain nothing. Not built. |
| Wait, and then take just those transactions' records | No state keeps their offsets, and the wait stays as long. Not built. |
| Abort every open transaction of those partitions | The review's proposal. A Flink sink always has one open, so each erasure of a key would restart the job, and one that fell between a checkpoint and its commit would lose other keys' records. Not built. |
| **Abort those that hold a record to erase** | Chosen. Without a key, that is the same as the last. |

[The earlier entry](../../bugs/transactions/kinds-8-an-erasure-missed-staged-records.md) rejected the search because the leader's turn would expand up to 256 MiB. So it goes in steps. Each request expands about 256 KiB, or one
batch if that is larger, and its answer says where the next begins. The key travels in the request, and is never logged. The abort is the command that a timeout uses, so no stored format changes.

The dry run gives the number of the newest open transaction, and no step aborts a later one. So a late copy of a step harms no transaction that began afterwards.
A transaction that commits while the erasure's call is under way counts as a later append, and stays.

**What is left.** An aborted transaction's other records go with it. Its producer is told, but Flink cannot repeat one that it has checkpointed. Taking one record out of a staged batch would avoid that. It needs a command that
rewrites batches, whose digests and sequence numbers stop retries, and was not built.

**Tests.** `test/kafka/erased_transactions_test.go`, and `TestARemovedUsersTransactionHoldsUpNoErasure`.
