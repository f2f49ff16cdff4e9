# Settings, defaults and large records under test

An independent test of [the settings](../decisions/kafka/settings-defaults-and-large-records.md), [Fetch by topic ID](../decisions/kafka/fetch-by-topic-id.md) and `check-kafka`, on real processes. Nothing was timed.

## One user's `LogAppendTime` stopped another's old reader

A Go client of 0.2.0 refuses a batch with that attribute, even in a read of the whole log.

| option | verdict |
| --- | --- |
| Have the leader rewrite every record | It decompresses on the leader's turn for all, and Kafka's consumers need the attribute anyway. |
| Clear the attribute for old clients | They would show dates that are neither the producer's nor the leader's. |
| Rewrite in the feed | The replica, the fan-out stage and an edge each make messages, and all on threads that others wait for. |
| **Rewrite at the native door, if the `Hello` is below 11** | Chosen. It is one place, on the connection's own goroutine, and other clients pay nothing. |

A rewritten message has another size, and a client counts its credit by what arrives. With no correction a reader whose batches shrink waits for ever, which the test shows in 9,000 records.
The session already keeps both counts for users with a rate, so the difference goes there. The first test missed this: 300,000 records shrank by less than the client's window of 8 MiB.

## A stream's first setting could delete its history

With a default retention, `configure events max.message.bytes=8388608` brought a plain stream under it. The refusal of a large record advises that very call. So did giving it partitions.

| option | verdict |
| --- | --- |
| A warning in the manual, as it was | No fix for a loss. |
| Add `retention.ms=-1` at the first setting | That is a promise, which `delete_old` refuses. And Kafka's `AlterConfigs` would drop it. |
| **A flag in the row: defaults hold only for what was created** | Chosen. A stream that 0.2.0 configured has no flag, and is known by having no birth. |

Two kinds of old row are misjudged. A topic from before births were kept gets no defaults, which removes nothing. A stream whose name had been a deleted topic's or stream's, and which was configured before format 9, gets them.
The flag was first coded under `c.Since(9)`, which does not hold in a table's rows: the simulator could not parse its checkpoints.

## A fetch by ID was given a later topic's records

A fetch that waited while its topic was deleted and made again got the new topic's records under the old ID, and `UNKNOWN_TOPIC_ID` only afterwards. A client that then starts the new topic from its beginning has them twice.
Such a fetch now looks its topics up again if anything was removed meanwhile, or if the records are their partition's first ever, since the deletion of an empty topic is no removal.
Each waiting consumer thus costs one more local catalog after a trim, and retention trims once a second.

## A copy of a stamped batch was not known as exact

Found by reading. The read-back compares a checksum that covers the first time, which a stamp replaces. So with records of several dates, an exact copy lost its last guard against being vouched for. It now compares the records and the producer's latest time.

## large-1

A relay now compresses a large batch itself, so the leader still decodes no client's crafted data, and a batch of 2 MiB that expands to 6 passes a limit of 3 MB. The sizes can still differ by the two compressors' difference.

## What held

- Stamps as a default: 20,420 idempotent records and three transactions of 20 MB through three kills of the leader, erasure from plain and lz4 batches, and compaction. Kafka's consumer, Go's and 0.2.0's agreed on every date, and searches by time were exact.
  A transaction of over 8 MiB has a date for each piece, which the manual now says.
- Records of 8 MiB by HTTP at a replica, a relay and an edge; read whole, backward, by key and as events at each; through a job, a transaction, `_all` and an erasure; and by the Python, TypeScript and Java clients.
- A roll from 0.2.0, back and forward: the new settings and large records were refused until it was finalized.
- Default retention beside `delete_old` and an archive spared plain streams. The audit trail can be neither configured nor created, so no default reaches it.
- `check-kafka` with TLS and all three mechanisms, against Tideline's own door. A wrong password or authority, or missing TLS or SASL, is named within about a second.
- The five exemptions in `test/previous/passed.txt` are true of nodes. That of `batch.expand` overlooked clients. The changed tests are as strict.

## Not tried

large-2, `check-kafka --cert`, stamped batches through proxies on real processes, and restores. The simulator has no old client and no default retention, so only real processes test the first two fixes.
