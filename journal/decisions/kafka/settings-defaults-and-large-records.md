# Settings, defaults and large records

## The problem

An independent trial ran Debezium against Tideline and Apache Kafka 4.4. `compression.type=lz4` killed its task, one row of 1.2 MB stopped it for good,
and no topic could be given retention but by name. The rule had been "refuse whatever is not literally honoured". It refused settings that change no record.

The rule now: a setting that changes an answer is honoured in the planner, and one that concerns only Kafka's files is kept and reported.

## Where the defaults live

| option | verdict |
| --- | --- |
| Copy the defaults into each topic at its creation | Rejected. Kafka's reach existing topics, and an operator who sets `log.retention.ms` to save a disk needs that. |
| A new command and table | It needs its own overlay, tickets, precedents, and a case in each cache of names that `SetTopic` already clears. |
| **The row of `_all`,** a name that no topic can have | Chosen. No stored field changes, late requests are fenced as for any topic, and Go, HTTP and the command line had the call already. |

A row used to cache its finished policy. That cannot follow a default without rewriting up to 262,144 rows which a snapshot may share.
It now caches its settings as numbers, and an append lays those over the defaults'. Only the counts of topics that screen, expire or compact are made again.

Defaults pass over streams that were only appended to. Those are mostly event-sourced, there may be a hundred million, and a Kafka operator's week of retention must not delete them.
A default `message.max.bytes` would have taken every small append off the planner's fast path. So a limit above the largest row, 32 KiB, no longer counts as screening rows.

## LogAppendTime

| option | verdict |
| --- | --- |
| Rewrite each record's time | It expands and compresses every batch on the leader's turn, and consumers would still be told `CreateTime`. |
| Set the attribute at a fetch | Wrong for records from before the setting, and for every other door. |
| **Set Kafka's attribute and the header's time when the append is decided** | Chosen. It costs a copy and a CRC. Go clients of 0.2.0 cannot parse such a batch, so [their door rewrites it](../../reviews/settings-and-large-records-under-test.md). |

The first draft would have broken retries: a producer's row recognises its first batch by the batch's latest time, which the stamp replaces.
Consumers ignore a stamped batch's first time, so that field keeps the producer's. The stamp goes on a copy, because the door sends the original again after an election, and a proxy's peers hold it.

`message.timestamp.after.max.ms` reads only the header of a Kafka batch, or its row, since Kafka 4 sets it by default and `check-kafka` suggests it for every topic. `before.max.ms` needs the earliest time, for which neither a header nor a row has room, so the leader reads the records of topics that set it.

## Large records

To raise the limit to 8 MiB for all would have been the least code, but it drops a guard that users rely on, and that Kafka has.
The door does not know a topic's settings as of the append's place in the log, and the leader should not expand batches. So `Check` sets a flag, and the leader compares the batch's length with the topic's limit.
An append with that flag never travels as rows, and its node refuses it before format 9, since an older leader could not parse it.

A relay expands a batch of over 1,088 KiB, to spare the leader crafted data that takes 170 ms a megabyte. That was above every limit that a topic could set, and no longer is (large-1).
The leader would need the length as it was sent, which a relay is not trusted to report.

The command line used to refuse a large line before it sent the next. Once the leader judged it, the next line was saved behind the refused one. It now waits for a large line's outcome.

### What they cost small appends

The aim was that five such records a second leave small appends within twice their usual p99. **That is not shown, and the only figures miss it.** They are from a crowded VM, where five replicas on tmpfs with 2 ms syncs
and their clients shared three cores with others' work. So they are no measure of the system. Ten clients sent 5,000 appends of 1 KB a second, for 3 s a row, in three runs.

| beside | small appends' p99, ms | the large append's median, ms |
| --- | --- | --- |
| nothing | 27, 12, 17 | |
| 1.2 MB by Go | 46, 40, 16 | 42, 45, 14 |
| 8 MiB by Go | 191, 188, 39 | 1,215, 421, 61 |
| eight entries of 1 MiB by Go, as was always allowed | 319, 169, 38 | 1,861, 415, 64 |
| 8 MiB by Kafka's protocol | 55, 70, 36 | 61, 74, 47 |
| 8 MiB by HTTP | 44, 124, 34 | 87, 120, 60 |

One large record costs what an append of that size did already. By arithmetic the aim is out of reach while an append is one frame: 8 MiB takes 27 ms to reach four followers over 10 Gbit/s, and every later frame commits behind it.
Five a second then hold up an eighth of all appends. To meet it, the bytes must travel ahead of their place in the log, as a proxy's copies do, and be written there too. No such attempt was made.
In the same runs small appends had a p99 of 13 to 21 ms with `LogAppendTime`, 15 to 20 with `before.max.ms` and 12 to 15 with `after.max.ms`, which the noise hides.

## A large transaction's bystanders

One open transaction could take all of its user's share of the state, and a 50 KB one then failed. A transaction of over 1 MiB now stops 2 MiB short. Its batches are still in memory.

## The simulator

With `tunes`, a user changes the defaults and the rules for dates on the topics of the trimmer, Kafka's producers and the transactions, and sends dated and large records.
The large ones are compressed, since the simulated disks are smaller than they are. A default retention is not drawn, because the ledger lets only one topic lose records. Real processes test both.
