# Compaction, space and erasure: copy what lives, and delete the rest

**Current.** This is the mechanism. Its pace and its reading have since become [a pipeline](the-cleaner-is-a-pipeline.md), and [a cheaper erasure](an-erasure-that-costs-what-it-erases.md) is tried first.

2027-01-08

**Problem.** A trim only hid entries, and a compacted topic kept every value. All streams share each segment, so no segment is ever wholly dead.

## One mechanism or two

The plan ([frame-format](../storage/frame-format.md#thinning-and-erasure)) had packs for compaction, and thinned objects for space and erasure. Only the last row was built. The others were judged by reading the code that they would touch.

| option | for | against |
| --- | --- | --- |
| Thinned objects in the archive | An erasure rewrites only the segments that it touches. | A second kind of object for the hash tree, the scrubber, fill, mend and each rescue, any of which could put the old one back. It does nothing without an archive. |
| Zeros in place, and holes | Every pointer stays valid. | A slot is 4 KiB, so a log of small frames frees nothing. Replicas' copies of one frame would differ. |
| Pack each stream, and delete the segments | No forwarding. | One erasure would end all reads of the whole log's past. Each stream would need two more trees in the state. |
| **Copy the live entries in the log's order, and delete the segments** | `Deleted` already stops repair, upload and restore, and has the archive purged. The copies are ordinary log. | An erasure copies all that is live. |

That last cost is the design's limit: it suits a live log of terabytes, and not one of petabytes. For space it does not matter, since a collection runs only when it frees more than it copies.

**Rewriting only the segments that hold the erased entries** was looked at again, and not built. The index says where an entry was saved, but not where else its bytes are: in a refused retry within a later bundle,
in an abandoned pass's packs, in a transaction's staged batches, or in the tail of a reused file. So even ending the cut after the last erased entry would leave some. Finding them takes a read of the whole log
and a rewrite of every segment with any dead byte, which is the first row above. A cheap erasure needs a key for each stream, so that destroying the key is enough, and that would cost every read its decryption.

## Smaller decisions

| question | chosen | not chosen |
| --- | --- | --- |
| A batch that loses records | Dense pieces, each with a header of 61 bytes. | Kafka's sparse batches. Every door and client takes an entry's index from its place in its batch. |
| Pointers into deleted segments | Forwarded as they are met, by index. Live index blocks are copied too. | Rebuilding every stream's tree, which is work on the turn for each batch. |
| How much is dead | A sample of 16 places, a minute after a removal. | Counting bytes in each append or trim. Counting entries is wrong when sizes differ. |
| When to compact | By records. | By bytes, as Kafka does. Tombstones weigh nothing, so a table that is emptied would never shrink. |
| Pace | One pack of 256 KiB in flight. The worker sees its commit in its own state, so there is no reply to lose. | A configured rate. |
| Reused files, which keep old bytes anywhere in them | An erasure's cut lies eleven segments ahead, past every file that exists. The leader seals up to it, and none of those files is reused. | Writing zeros into the open and the spare segments, beside the live log's writes. |

## Wrong guesses

- The cut was first fixed in the `Erase` command. A pass that had begun earlier could then copy the erased entry beyond it. The cut is now fixed by the collection's first pack, which ends all earlier passes.
- `retain_mb` under `delete_old` counted the copies, so one erasure would have pushed the whole log out. The state now counts them apart.
- A stripe leaves a batch that began before it to the stripe before. If that one's node has the batch in pieces and this one's has it whole, a piece is lost. Cleaned parts are not read in stripes.
- Counting only records let a thousand tiny updates copy a gigabyte, each minute. A pass now also waits for a 16th of its base's bytes, or an hour, and is charged to the topic's user.
- Found by the simulator: a gap in the whole log did not say whose entries it had, so a read by prefix failed at other streams' removals. Each pack now lists up to 64 names or prefixes.
- Found by the simulator: a collection's delayed first pack was taken after a later collection had ended and its base had expired. The worker then panicked.
- Found by an independent trial's script: a topic that was trimmed whole and then deleted started no collection. Its bytes now leave the disks in about a minute, and the archive in eleven.
- Found by the simulator, in one seed of some 1,400: a read stopped in the middle of a batch, at an erased entry, and its client began to stripe before it had seen the refusal. The first stripe left that batch out, so the reader missed its rest and was not told. A first stripe now keeps it.
  The first guess was a stripe that stops just beyond its end and so counts as complete. That can happen too, by reasoning, and such a stripe now sends nothing.
- An edge kept its last second of entries for readers that lag, and served them after their erasure. Its source now tells it the count of erasures, and it drops what it keeps when that rises.
  Clearing the whole shelf would have been one line, but would send every reader of the edge to the source at each erasure.
- Found by the simulator: an entry that was both trimmed and erased was reported twice.

## The judge

`sim/ledger/cleaning.go` compares each pack with the full log. Every absence needs a cause, by the settings and the true time. A base has each key once, and none lies before a cut.
`sim/erasure.go` searches a disk when its node calls it wiped, and the archive when the log calls the erasure done. Rescued logs are read back entry by entry.

## Cost

Append p99 in ms, on 32 EPYC cores. Each run is 14 s of Harrowgate's load with the archive on tmpfs, beside 3 MB/s to a topic of 10,000 keys. They took turns.

| that topic | run 1 | run 2 |
| --- | --- | --- |
| is not compacted | 1,742, while the host withheld its cores | 38.7 |
| is compacted, with `segment.ms=1` and a dirty ratio of 0.2 | 39.1 | 39.2 |
| the same, and an erasure has the whole log copied | 52.8 | 39.9 |

The aim was under a quarter more. A collection missed that in one run of the two, and neither collection had ended when its run did. The runs did not count compaction's passes.

## Limits

- A collection reads what it frees. From the archive it reads a segment at a time, in 16 requests at once. That rate was not measured.
- It begins again when its follower restarts, and its packs so far are garbage until the next.
- It [passes what was given up](erasing-past-a-loss.md), but a lost directory of a pack is not rebuilt, as a lost index block is.
- A replay reads the directories of packs together, but a collected stream's blocks of the index one at a time: 128 batches for each round trip to an archive.

## Larger trials

On five real replicas that shared four busy cores:

| trial | result |
| --- | --- |
| 10 million records of 2.5 million keys, and a killed leader | 4.3 million were left after 39 s, with every key's last value. The cleaner's table holds a million keys. |
| An erasure with the archive in SeaweedFS, which is killed meanwhile | No object had an erased byte, and a restore kept every index. |

## Real tools

Each ran against five replicas while the leader and a worker were killed. `make clients` runs the first two, and `make ecosystem` the next two.

| tool | result | on Apache Kafka 4.4 |
| --- | --- | --- |
| Streams 4.4, a windowed count, exactly once | Exact counts, after a restore from the compacted changelog on another worker. | the same |
| Connect 4.4, two workers | Every line arrived, and none with a saved offset was sent again. | the same |
| Debezium 3.7 on PostgreSQL 15 | The topic gave the same table as the database. | the same |
| MirrorMaker 2 from Kafka, by [the guide](../../../docs/from-kafka.md) | Every record arrived, and the group went on with no repeat. | |
| Karapace, once and by hand | 20 Avro schemas kept their IDs. Its Protobuf library could not be built, and was left unloaded. | not run |

The tests shorten four of the tools' timers. With `-stock-timers` the first three passed once, in 100 to 140 s each.

No schema registry is in `make ecosystem`. Neither Karapace's Protobuf library nor Apicurio's Kafka storage could be installed where this was written.
Nor could Confluent's registry, from any source of packages at hand.
In its place `TestEcosystemTheRequestsOfASchemaRegistry` runs a program of ours that makes that registry's requests, as read from its source, through the same classes of Kafka's Java client.
