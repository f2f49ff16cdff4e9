# kinds-8: an erasure missed an open transaction's records

**How it showed.** In an independent review, `erase --key` said that the bytes had left. A staged, acknowledged record of that key was still in three checkpoints and the archive's states, and its commit then served it.

**Cause.** An erasure names offsets, which it finds by reading. A staged record has none, and no read sees it.

| option | verdict |
| --- | --- |
| Abort each transaction with records for the topic | Every erasure would fence innocent producers, and Flink would lose records that it had checkpointed. |
| Send the key to the leader, and abort only those that have it | The same loss, more rarely. The leader's turn would expand up to 256 MiB for each transaction. |
| Take the record out of its batch | It needs the same search, and a command that rewrites batches, whose digests stop retries. |
| **Wait for them** | Chosen. The log does not change. |

**Fix.** The dry run that begins each erasure now tells of the open transactions with records for its partitions. The erasure waits for those to end, and then begins.
Committed records are then found. Aborted ones are in no state, so the collection leaves them behind. Transactions that begin later are not awaited, or a busy topic would never be erased.
Go, HTTP and the command share that code. A topic's deletion [drops its staged records](kafka-2-a-deleted-topics-records-came-back.md) at once.

**Test.** `TestAnErasureCoversTheRecordsOfOpenTransactions` searches every file, after one commit and one abort.

**Cost.** The call can last as long as a transaction's timeout, and the command says which it waits for. Nothing is hidden meanwhile, unless the erasure is given an end.

The first case commits only after the erasure has returned, so it now waits. With its commit moved to 20 s into the erasure, no file has the record, and none is served.

## b-txn-2: the first fix destroyed later records

**How it showed.** In an independent test of that fix, a reader saw an erased partition empty, and 100 records were then written and read back. When a transaction on another partition aborted, all 100 were erased.

**Cause.** The first fix erased both before and after the wait, to hide entries at once. The wrong guess was that a second pass is harmless. It goes up to the new end, so the erasure had two instants.

| option, by argument | verdict |
| --- | --- |
| Keep both passes, and document it | Still a loss. |
| Have the second pass take only the awaited transactions' records | Best for users, but no state keeps the offsets at which a transaction was published. |
| **Wait, and erase once** | Chosen. What is written to a partition after the erasure shows there always stays, and a call that is interrupted in its wait has done nothing. |

It also waits only for transactions with records in the partitions that it names.

**Tests.** `TestAnErasureShowsOnlyOnceItHasStoppedWaiting`, `TestAnErasureDoesNotWaitForOtherPartitions`.

## 2027-01-10: the wait is gone

The wait took whatever was appended while it lasted. An erasure now [aborts the transactions that hold its records](../../decisions/removal/an-erasure-takes-only-what-was-asked.md), and the tests named above were replaced.
