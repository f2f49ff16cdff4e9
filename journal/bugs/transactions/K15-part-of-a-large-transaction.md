# K15: readers see part of a large transaction

**Current.** Readers stop at a large transaction's first piece until its last is saved, at every door.

2027-01-09. Found by reading the manual and [the journal](../../decisions/kafka/transactions.md).

**How it showed.** A partition ended after one of a transaction's two records.

**Cause,** from reading. Such a commit is published in pieces, each a plain append.

**To try.** No fix has been built, and what follows is argument. A transaction whose part shows has been decided, and [there was room for the rest](t-kafka-5-and-6-large-transactions-on-full-disks.md).

| idea | doubt |
| --- | --- |
| Seal the pieces back to back, and commit none before the last | Every other append would wait for up to 256 MiB to be copied, against promise 5. |
| Give each partition a stable offset, as Kafka does | The fan-out sends a frame as it is applied, so the Kafka door would have to hold entries back and learn when to go on. Go and HTTP readers would still see pieces. This is the one to try. |

**Test.** `TestReadersSeeALargeTransactionWholeOrNotAtAll`.

## 2027-01-10: readers stop at the first piece

An independent test watched a partition's end through three commits of 40 MB, and saw over 30 ends inside them. Apache Kafka showed none.

| option | verdict |
| --- | --- |
| Refuse transactions over 8 MiB | It breaks Flink's checkpoints. |
| A stable offset at the Kafka door alone | Go, HTTP and edges would still see pieces. |
| One index in the transaction's row, with every partition's end as of then | The ends need up to 8,192 streams' rows while a frame is applied, and those may be on disk. The row's form is also in files that have no version. |
| **For each stream, the index and offset of the transaction's first batch there** | Chosen. Both are in the piece itself, and a stream that no piece has reached yet holds up nobody. |

`state.Withheld` has those pairs from the first piece to the last. The feed ends each pull at the least index of its read's streams, and keeps the read aside until the table empties.
Every door, relay and edge reads through a feed, so that is the one place. The fan-out stage sees frames and not the state, so it returns the reads that a piece concerns just before it spreads the piece.

Four things were not in the first sketch.

- **Two transactions at once.** With the pieces of two interleaved, a reader of both stops at the second's first piece, which is inside the first. So they are now published one at a time, in the order of their decisions.
  To keep the first hidden until the second ends would starve readers under a steady flow of them.
- **Promise 3.** An append that falls among the pieces is acknowledged, and lies beyond the stop. So a linearizable request for an end waits for the last piece. The next transaction begins later than all that it must see, so it waits for only one.
  Kafka's Metadata and Fetch do not wait, since they need no current end.
- **A fetch's high watermark** was the end of what its read had been sent, which can be inside even a small transaction. The feed now tells the door the partition's end with each message.
- **Compaction** could let a hidden record supersede a visible one. It now takes no keys from beyond the stop.

My first plan had the feed recall the stage's reads when it saw the table grow. That fails when several frames are applied in one loan, and the table has emptied again before the stage has the last of them.

**Cost.** With no transaction half published, a pull tests one length, and the stage tests one pointer for each append that is not in an order. Readers of the whole log, and all of an edge's, pause for as long as the publishing takes.
Only pieces with a new flag withhold, so an older log replays to the state that it gave before.

**When staged batches move to disk.** The table depends only on the pieces as they are applied, and not on where they waited, and it has one entry for each partition however large the transaction is. A held read keeps only its cursor, and catches up
from the disk as any late one does. So 10 GB needs no change here, but its readers and the next large transaction would wait for tens of seconds, and linearizable requests would be refused and repeated meanwhile.
If a commit comes to point at its staged bytes, so that they are written once, its pieces shrink to pointers and those waits with them.

**Left.** A place that the user chooses, by index, offset or time, can still lie inside a transaction of any size, as can a cursor that is made at the end of the log during the publishing.

**Tests.** `TestNoReadIsSentPartOfALargeTransaction`, `TestNoEndLiesInsideALargeTransaction`, `TestLargeTransactionsArePublishedOneAtATime` and `TestNobodyReadsPartOfACommitThatFullDisksHaveStopped`.
The simulator now requires, whenever a reader is given a transaction's record, that the log has all the others. Its planted bugs are `pieces-are-read` and `pieces-are-fanned-out`.
