# Kafka's transactions, by staging

2027-01-08

**The problem.** A transactional producer got `TRANSACTIONAL_ID_AUTHORIZATION_FAILED`, so no Java, Python or Node service could process exactly once.
The options below were weighed by argument, from an independent review of Kafka's clients, and only the chosen ones were built.

## Staging, and not markers

With Kafka's markers, a reader of the whole log would see aborted entries or wait for the oldest open transaction, and three doors would need stable offsets.
With staging the read path does not change. It costs a second copy of each byte in the log, and the offset in a Produce response becomes a forecast.

## Where the staged bytes wait

| option | verdict |
| --- | --- |
| In the leader's memory alone | One copy in the log. But an election would abort what Flink has already checkpointed. |
| In the log, with pointers in the state | No limit on size. But retention, repair, restores and the archive would all have to respect those pointers, and a commit would read the disk. |
| **In the log, and in the ID's row of the state** | Chosen. Checkpoints, snapshots, restores and quotas cover them with no new code. Every replica holds them in memory, within the bound on all state. |

## Who publishes

The door reads the staged batches from its replica, and sends an ordinary append with a rider that names the row's version. So the commit is queued, charged, checked
against rights and settings, and decided in slices if it is wide, as any append is. A planner that made the append itself would have needed all of that again, for a
command far larger than its request. The price is that each batch is checked twice.

**One append holds 8 MiB, so that is the limit.** To publish more would need a phase in which the outcome is decided and the records are not all there,
an order among transactions that share a partition, and a new leader to finish the work. As it is, an election cannot fall in the middle of a commit.
That is the next step if Flink's checkpoints are to be larger.

## Pieces

That step followed. Over 8 MiB a command decides the transaction, and its batches are then appended half a MiB at a time.

| who appends the pieces | verdict |
| --- | --- |
| The door that took the EndTxn | If it and its client die, a half-published transaction stays so. |
| The planner, as a chore | Chores are small, and wait for no room on the disks, no window and no user's turn. One batch can have 8 MiB. |
| **The leader, as a client of its own queue** | Chosen. A piece names the row's version, so one that a former leader forwards is harmless, and a new leader finds the work in the state. |

Between the decision and the last piece, Streams' trap is open again: a new owner could restore half of a transaction. It cannot be aborted any more, so the roster is refused until it ends.
Commits that share a partition or an offset wait too, which keeps the one order. The simulator publishes every transaction of ten records in pieces. It caught four planted bugs within 22 seeds,
and showed what I had not thought of: a restored cluster goes on publishing by itself, before any client has written.

A sweep of 3,200 seeds then found a wrong answer. The door waits for the last piece by asking again. One answer was held up while a new producer took the ID and ended transactions of its own, so the next
said "fenced" of a commit that was in the log. The log now says whose transaction it is publishing, and the door remembers that.

Staged bytes are still in every replica's memory, so all open transactions have about 170 MiB by default. To go beyond that needs the second option of the table above.

## The trap in Streams

Streams restores a store up to its changelog's end, and only then waits for its input offsets. Here the old owner's open transaction is invisible, and could commit between the two.
So each roster carries who holds each partition, and aborts every transaction with an offset that another member staged.
To withhold the assignment until those transactions ended would abort nothing, but one dead producer would stop the whole group for its timeout.
The holders go with every save of a roster, since the first can be refused and a later one, for a silent member, saved.

## A late EndTxn

Before KIP-890 two EndTxn requests of one epoch are the same bytes. Each transaction has a number here, which a connection learns when it adds to it, and an EndTxn
ends only that number. A connection that does not know it is told to ask again, which a dead one cannot do.

## What went wrong

- **librdkafka hung for good after the leader was killed,** in four of four runs of the Python example. Its producer remembers a group's coordinator for 15 s, and looks
  for another only when a connection to it fails. Metadata dropped the dead broker at once, so librdkafka stopped connecting, and nothing woke the request.
  Metadata now lists a lost replica to that library for 20 s.
- An oversized transaction first got `MESSAGE_TOO_LARGE`. Java answers that by splitting the batch and trying again, so it is `INVALID_RECORD`.
- A group whose only offsets were staged would have been loaded by a new coordinator as empty, and deleted ten minutes after the commit. Staging now makes the group, and listings show what is pending.

## What has judged it

- The simulator (`tideline sim --kafka`) runs a model of Streams, with both protocols, zombies, stalls and late copies of requests. It caught each of eight planted bugs within 70 seeds.
- `make clients` runs franz-go's `TestTxnEtl`, the Java and Python examples while a worker and the leader are killed, and a short trial of kafkajs. sarama's and a bank's are in `test/kafka`.
- Kafka 4.4's `StreamsSmokeTest` passed once, by hand, with `exactly_once_v2`: 5,000 records and two instances, with two leaders and one instance killed.
  Its driver is in the `test-fixtures` jar of `kafka-streams`, and needs that of `kafka-clients`. It is not in the CI.
- Flink, Connect and Java 3 have not been run. A test commits from another connection after every replica has restarted, as Flink would.
- Speed has not been measured on a quiet machine, nor against Kafka. `compare/kafka/transactions/run` is meant for that. Only its load program has been run, and only against Tideline.

Since then `make clients` has gained two tests. A Flink 2.0 job, with Java's client 3.9, dies once a checkpoint of about 25 MB is complete and before its commit, and resumes while three leaders are killed.
`StreamsSmokeTest` runs with `exactly_once_v2` while two leaders and an instance are killed. Both passed at their first run.

## Against Apache Kafka

`compare/kafka/transactions/run`, once each on a 32-core EPYC VM, with five replicas that sync every write on one disk. Kafka is 4.4. Waits are p50 / p99 in ms.

| producers, records of 1 KB | a second | Kafka's | whole | Kafka's | commit | Kafka's |
| --- | --- | --- | --- | --- | --- | --- |
| 1, 1 | 224 | 29 | 4.4 / 6.8 | 33 / 54 | 2.2 / 3.4 | 5.6 / 13 |
| 32, 4 | 4,076 | 68; 22 when cold | 7.5 / 14 | 60 / 5,130 | 3.8 / 7.6 | 7.3 / 25 |
| 8, 1,000 | 38 | 37 | 205 / 293 | 131 / 4,972 | **96 / 167** | 9.7 / 20 |

Some of Kafka's transactions stalled for 5 s, which looks like franz-go's wait for fresh metadata and was not traced. By its medians it would have had about 530 and 61 a second in the last two rows.

**The target is met for small transactions, and missed for large ones.** Staging writes each byte twice, and the commit is the second time, where Kafka's writes only markers. That disk sustains about 460 MB/s,
which over five replicas and two copies allows 46 a second. On tmpfs, on a crowded Xeon, the same load had 379 a second and a commit of 8.9 / 20. A commit that points at the staged bytes would close the gap, and needs an index whose positions need not rise.

## That comparison measured two other things

**Tideline had most likely filled its host's cache before the measurement began.** These VMs [take some 10 GB quickly, and then about 500 MB/s](../../measurements/what-the-disk-rewards.md). Four seconds of warm-up at 200 a second write about that much, and Kafka at 37 a second does not.
**And Kafka's stalls were the client's.** The load now lets franz-go refresh its metadata at once, and they are gone, though Kafka's medians rose instead. It can also hold a rate, so that waits can be compared without a saturated queue.

One run each, on one EPYC VM's disk, in turn. The first row is `SHAPES=8:1000:75:1s:4s`.

| producers, records | a second | Kafka's | whole | Kafka's | commit | Kafka's |
| --- | --- | --- | --- | --- | --- | --- |
| 8, 1,000, offered 75 a second | 74 | 39 | 11 / 15 | 201 / 309 | 4.3 / 6.5 | 14.5 / 30 |
| 8, 1,000, as fast as they can, for 1 s | 206 | 29 | 36 / 83 | 230 / 318 | **16 / 44** | 11 / 26 |
| 32, 4 | 3,625 | 125 | 8.5 / 14 | 254 / 396 | 4.3 / 7.2 | 22 / 45 |

Three more on another such VM, at `632bea5e`. Its host withheld cores around Tideline's first two, and not around Kafka's.

| producers, records | a second | Kafka's | the commit's p99 | Kafka's |
| --- | --- | --- | --- | --- |
| 8, 1,000, offered 100 a second | 90; 100; 100 | 49; 51; 48 | 85; 12.4; 10.0 | 27; 24; 24 |
| 32, 4 | 2,987; 3,744; 4,496 | 136 | 9.5; 7.6; 6.3 | 41 |

So while the disk keeps up, large transactions are over twice as good as Kafka's in rate or in the commit's wait. In both at once the medians are 2.0 and 1.9 times. Flat out the commit waits longer than Kafka's, behind the others' bytes.
**On a disk that gives only 460 MB/s the earlier figures stand,** since each byte is still written twice.

To answer at a small deciding record, as Kafka does, would not help there: it would wait behind the same bytes, and a linearizable read would then have to wait for the publishing. It was not built.

## Like for like

The comparisons above were unequal in three ways. Tideline also wrote an archive to the same disk. Kafka was offered twice what it could hold. And Kafka answers a commit before any consumer can see it, where Tideline answers after.
Now neither archives, the load keeps a schedule, and a `read_committed` consumer times each commit until it has the records.

**A staged byte is written 2.07 times on each replica:** 414 MB for 200 MB of records, by `/proc/PID/io`. So checkpoints add little. The archive added two more copies, which made 12.4 in all where Kafka's five replicas write 5.

These are p99s in ms, on EPYC VMs. Tideline's first run and both of Kafka's shared one VM, and its other three another. Kafka's first had four replica fetchers, and its second the protocol from before KIP-890.

| producers, records | a second | Kafka's | commit | Kafka's | until read | Kafka's |
| --- | --- | --- | --- | --- | --- | --- |
| 32, 4, flat out | 3,193; 3,772; 3,590; 3,855 | 130; 132 | 13.3; 7.8; 7.6; 7.8 | 46; 44 | 23; 9.8; 9.6; 9.6 | 295; 206 |
| 32, 4, offered 100 | 100 | 100 | 2.7; 2.8; 3.0; 2.7 | 27 | 2.8; 2.9; 3.1; 2.9 | 102 |
| 8, 1,000, offered 30 | 30 | 30 | 19.3; 5.3; 6.9; 6.7 | 13.5; 9.5 | 24; 8.4; 9.5; 9.2 | 96; 24 |
| 8, 1,000, flat out, Tideline for 1 s | 161 | 44; 55 | 55 | 24; 29 | 66 | 204; 132 |

**At a rate that both hold, a large commit's p99 is not half of Kafka's.** It was worse on the shared VM, where it ran first and just after the build, and 1.4 to 2.5 times better across VMs. No change was made to the commit.

- Reusing the log's files cut its median from 5.7 to 4.4 on a Xeon, and its p99 from 9.1 to 8.2. The comparison does not do that.
- To answer at a small deciding record would give at best the 2.7 of a small commit. But a later append or linearizable read could then miss the records, unless the whole log waited for the publishing. It was not built.
- To write each byte once needs readers, retention, cleaning and restores to follow pointers. That is the real cure, and was not built either.

## Beside the main job

`compare/kafka/transactions/beside` runs Harrowgate with and without 1,000 small transactions a second. **Three pairs gave no figures,** since no run could be audited, with transactions or without.
I infer that the script's `delete_old` had removed entries that the audit needed. It no longer deletes, and has not been run since. The transactions themselves held their rate, with a commit's p99 of 15, 25 and 19.
