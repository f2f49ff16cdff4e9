# The audit of compaction, cold rows and edges

2027-01-08

**The problem.** Compaction, erasure, rows on disk, large transactions, KIP-848, edges and the standby had only their authors' tests. [docs/testing.md](../../docs/testing.md) has the verdicts of seeds 691082 and 2001 to 2004.

## How to judge each

| feature | chosen | not chosen |
| --- | --- | --- |
| Collections | Erase a key that nobody has used. That copies the whole log and removes nothing, so 14 older rounds can run with their judges unchanged. Those of seed 2002 had 3 to 20 collections each. | Teaching the judge of the whole log about removals. |
| Compaction and erasure | Every absence in every read needs a cause that had begun by the read's end. Keys fall out of use, so their last values must last. Then every file is searched. | Comparing only the final tables, which would miss a passing gap. |
| Cold rows | One owner for each stream and its client ID, who repeats each call until it is settled. Every answer then follows from those before. | Racing owners, which need a search for an order. So no deletion races an append here, but for late retries. |

Production's sizes have no setting, so `shipments` makes 80,000 client IDs and at least 800,000 long names.

## What it found

- No loss and no wrong answer. The wrong guess was that a collection beside emptied replicas would give one. The simulator meanwhile found an erased entry served to a live reader, which these rounds cannot see: none follows a stream that is erased.
- A Kafka consumer [read nothing if its rack's only node was silent](../decisions/reads/zones.md#a-rack-that-a-kafka-consumer-cannot-reach). A review of the changed tests pointed at that, and it is fixed.
- Within 3 s of starting from a rolled-back disk, a replica warns of `archive.damaged` for segments that an erasure has since purged, and that pages the operator. `cleaning --seed 2003 --keep` shows it in the logs. That is K21, which b16245dc fixed: see `TestAReplicaThatMissedAPurgeReportsNoDamage`.
- In `waits`, on four saturated cores, a Go writer paused for 5.1 s. Emptying and starting the replica took 2 s of that.
- A Kafka writer's longest pause was 3.4, 3.8, 5.2 and 5.8 s in the four rounds with edges, and the other writers' at most 1.7. Both breaks began as all four relays lost the majority and still answered clients.
  So load alone does not explain them. Probably the writer goes from one such relay to the next, but that was not traced.

## The check's own faults

The first three runs of `shipments` could not make their IDs in two minutes, with 64 requests in flight. There are now 256. Two also broke P171, since the check read the wrong field of HTTP's listing.

## That the new rounds can fail

With seed 2099, one build had three planted bugs.

| bug | round | breaks |
| --- | --- | --- |
| An edge drops `Linearizable`. | `edges` | P3, 58 times |
| A collection copies erased ranges. | `cleaning-local` | P168, 10,796 times |
| Compaction drops each 997th offset. | `cleaning-local` | P166, 149 times |

`shipments` and `pieces` have only the self-test's lies, and `standby`, `reclaim` and `consumers` no such trial.

## Not checked

Zones, a standby that lags, erasure at an edge, a file of rows that every node has lost, and the return of the archive's room without an erasure. The search for erased bytes cannot see into compressed batches.
`pieces` strikes within 80 ms of the commit's request, and does not verify that a piece was then out.
