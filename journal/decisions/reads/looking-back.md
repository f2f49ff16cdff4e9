# Looking back: reads in reverse, the last N, a key's latest record

**Current.** All are series of ordinary forward reads, planned by one pure package for Go and HTTP. No format changed.

2027-01-10.

**Problem.** An independent trial as an event-sourcing team missed what KurrentDB and NATS have: a stream's last events, a key's last value, and each stream's next offset in a receipt.
The command line had its own search for `--last`, which needed a read for each partition and refused prefixes.

## Backward

| option (only the last was built) | verdict |
| --- | --- |
| A direction in the feed | One round trip. But bases, erasures in progress, half-published transactions, lost segments, convoys and edges each have a forward rule, and would need a second. Most of the last round's faults were where those meet. |
| Search by offset, as `--last` did | Exact for one stream. A topic needs a read for each partition, and a prefix has no offsets. |
| **Guess a span of indexes, read it, and adjust** | One rule for streams, topics, prefixes and the whole log. |

A span grows up to eightfold while pages are light. A page that reaches 1 MiB is given up, and the walk halves its way to that place, so memory is bounded however uneven the log is.
The worst case was a large stream that has long been quiet, which took a search over the whole log. So a read from the end may now begin just after its streams' last entry.
That rides in `From`, which such a read ignored: an older node starts at the log's end, and gives the same entries.

## A key's latest record

| option (only the last was built) | verdict |
| --- | --- |
| Read only the key's partition | Wrong for librdkafka's and sarama's default partitioners, for a topic that has grown, and for explicit partitions. A stale value would pass for the latest. |
| A key's place in the replicated state | Every keyed append would pay for it, on the serial stage. |
| A filter of keys in each pack | It needs a new format, and covers only what has been compacted. |
| **Walk backward, and remember where keys were seen** | The first lookup can read the topic through. Later ones read what is new, and one batch. |

The memory holds a hash and an index for each key, and is only an upper bound on where to look. The answer is read from the log with the user's rights. So an erasure, a trim or a topic's deletion needs no word to it.

**A trap, found by reading.** A long walk can lose its key's record to compaction, for a newer one beyond where the walk began. It would then report no value for a key that always had one.
So a lookup that had to search reads the new entries once more. `TestALookupThatCompactionOvertakesFindsTheNewerValue` fails without that.
An independent test found the same in the forward reads, where an older record then passed for the latest. Any of those that meets a removal is now followed by another.

## Next offsets

The log remembers only the first entry's place for a repeat, and a `Result` cannot gain a field. The first place and the conditions settle most appends. The rest are read back, and only on request,
since a producer's batches would otherwise cross the door twice.

**A wrong guess:** that a condition plus a count is the next offset. After a restore a stream leaps at its next append, so a condition below the floor settles nothing.

## Generated clients

In the Python client that openapi-generator 7.27 made, `Record.from_dict` dropped every field, because the schema had a `oneOf` beside its properties. That is gone, and `TestGeneratedClientsKeepBytes` runs such clients.
