# An independent test of late requests and erasures

**Current.** It found two ways for a late request to do harm and one faulty estimate, which are fixed, and needless failures of librdkafka's admin calls, which remain.

2027-01-10. It used real processes, with confluent-kafka, HTTP and the command line, and tested [the judging of late calls](../decisions/writes/late-calls-are-judged-by-order.md) and the changes to erasure since 122d1224.

## A late erasure aborted newer transactions

`POST /v1/erase/t?all&until=N` was sent again after a Kafka producer had begun a transaction. It spared the newer entries, but aborted that transaction, which Flink may already have checkpointed.
`until` bounded only the records that have an index.

| option | verdict |
| --- | --- |
| Compare `until` with the log's end when a batch was staged | Staging adds no entry, so on a log that only transactions write, the two are often equal. Not built. |
| Let HTTP abort nothing | A record that was staged before the erasure would then appear after it. Not built. |
| Go by when the transaction began | A sink always has one open. Not built. |
| **Go by the frame that staged each batch, and the request's `revision`** | Chosen. |

The frame is kept only in memory. A leader that got the batch from a snapshot newer than the revision refuses the request, as it does if there is no revision. Both refusals come only if a transaction would be aborted.
`TestALateErasureByHTTPAbortsNoTransactionForANewerRecord` has all but the case of the snapshot. The simulator has no HTTP client, and so does not drive this.

## A late grant passed a revocation from several users

A revocation was a precedent for the accounts that it changed, or for any account if it changed none. So one that took a topic from everybody, and found it only with Bob, let a held-up grant to Carol through.
It now counts for any account whenever a filter reaches a user whom it leaves unchanged. The test is `TestALateGrantUndoesNoRevocationThatFoundOnlyAnotherUsersRight`.

## A sample never saw what transactions had published

The case for appends in `cleaner/sample.go` was never reached, since `Frame.Walk` keeps appends to itself. By reading, a sample that had met enough staged batches never became even, and read on to its segment's end.
One that met only published batches passed for even, and took its stretch for wholly live. The older tests have a transaction in each segment, and could not tell. `TestASampleIsEvenOnlyWithBothCopiesOfATransaction` does. The saving was not measured.

## What held

- Grants on an old connection were refused after a revocation that was exact, found nothing, or named any resource, after `user change`, and after the user was removed and added again. So were passwords after four kinds of change.
- 300 changes of a setting by HTTP, each with a fresh revision and through every pair of three replicas, met no needless refusal. Nor did 100 alternating commits of one partition by two librdkafka consumers outside a group's roster.
- `until` took nothing newer on a compacted topic, or after a restore, even when it named a lost index. A revision from before the restore was refused.
- Trims inside batches, in four codecs and none, left the right offsets, times and headers for librdkafka, also for a consumer that had read ahead.
- On MinIO, an erasure left no copy of its bytes in a bucket whose versioning had been off, on and then suspended. It warned once that a segment's versions were still listed, and then went on. That was not traced.
- A restore from that bucket passed over an empty segment and an empty state, and the restarted replica uploaded the segment over its claim.
- In a chain of four relays, an erasure waited for the last while it was paused. A running relay could not be retired. A paused one could, and on waking it wiped its disk and counted again.

## What is left

**librdkafka fails calls that 122d1224 served.** One round created a topic, shortened its retention twice, deleted its records and deleted it. 122d1224 failed none of these rounds.

| who | rounds | calls that failed |
| --- | --- | --- |
| one client | 20 | 0 |
| one client, after each restart of the leader | 4 | 2 |
| the same client later, with no fault | 6 | 3, all DeleteRecords |
| two clients, each with its own topic | 20 | 0 |
| two clients, by turns with one topic | 6 | 5 |
| one client, after another had deleted 400 other topics | 1 | 1 |

librdkafka sends DeleteRecords to the partition's leader and the rest to the controller. Once those differ, its own deletion is a rival on another connection, and the bytes are those of a request that was held up.
A node could end a connection as soon as a rival touches a topic which that connection has changed. That would spare most of these failures, but it races with calls about other topics, and was not built.
[It has since been built](../decisions/writes/late-calls-are-judged-by-order.md#fewer-refusals-for-librdkafka), for followers.

**A directory that is a copy of a bucket** may have empty claims, and a restore reports the next segment as `DAMAGE` if it is one. An empty file in a true directory archive is damage, so the refusal stays, and the runbook says what to delete.

**`member remove` says that a relay is retired** even if there never was one with that ID, so a mistyped ID passes unnoticed until an erasure waits.

Not tried: gateways, distant sites, a scrub beside claims, and compaction while a collection ends.
