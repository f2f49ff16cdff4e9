# An erasure that costs what it erases

**Current.** From format 9 an erasure blanks its records where they lie, and writes only the segments that have them. It still reads the whole log. Where blanking cannot keep the promise, [a collection](copy-and-delete.md) does, as before.

2027-01-10.

**The target.** Erasing 100 scattered entries from 200 GB rewrites under 10 GB on each replica, and ends within 5 minutes beside 60,000 appends a second.

**The roofline.** To copy 200 GB in 5 minutes is 670 MB/s into every replica, and twenty times the bytes allowed. No [pipeline](the-cleaner-is-a-pipeline.md) gets there.
Blanking writes 100 segments, or 6.7 GB. It reads the log twice in a row, once at the leader and once on every disk, so each read must make about 1.5 GB/s. A local NVMe device does that, and a network volume does not.

## Measured

**200 GB was not run.** Each row is one run. The values were a serial number and a million zeros, with holes punched in sealed files. Disks and archive were on tmpfs, with 2 ms syncs and default segments.
One key had 100 entries, evenly spread. Beside its erasure ran 60,000 appends a second, of 100 bytes each and with no readers. No floor was measured.

| machine | log | voters | `erase` took | written on a replica | append p99 of the median second, before and during | worst second |
| --- | --- | --- | --- | --- | --- | --- |
| 32 EPYC vCPUs, with 0.7 withheld | 83 GB | 3 | 92 s | 100 files, 6.69 GB | 8.0 and 10.5 ms | 15.9 ms |
| four cores of a crowded machine | 30 GB | 1 | 141 s | the same | 55 and 153 ms | 326 ms |

Afterwards no file had an erased value, and the 100 entries of another key were read back. The bytes written do not depend on the log's size. If all of the time did, the first machine would take 220 s for 200 GB,
but holes in tmpfs read faster than a device. The estimate that `erase` shows leaves out the rewriting, so it is too short: at 8% it said 36 s.

## Three ways to destroy the bytes

| | written for 100 entries | verdict |
| --- | --- | --- |
| **Blank them, and keep every position** | 100 segments on each disk and in the archive | Chosen. No pointer, index or digest changes. |
| Collect only those segments | 6.7 GB, into the log | Not built. `Deleted` is one number in the store, the filler, the scrubber, restores, `packs.View` and the feed. It would become a set, with a base for each hole. |
| Destroy a key | One key | AES-GCM opens 1 KB in 0.26 to 0.31 µs with its key at hand, and in 1.4 to 1.8 µs otherwise ([the trial](an-erasure-that-costs-what-it-erases.patch)), so the cipher is no obstacle. But users erase by record key or offset, so each batch needs its own: 2.4 MB/s of keys to replicate, archive and destroy in place. That is blanking again, on a smaller log. |

## Finding the bytes

An index leads to where an entry is served from. Its bytes can also be in older or abandoned packs, in a transaction's staged batches, in frames that were never committed, behind the last frame of a reused file,
and wherever a disk has misdirected a write. The first design had the state keep a record for each of those. That was five new kinds of bookkeeping, each a leak if it was wrong, and none could cover the last,
which would have had to leave the promise. Logs from earlier releases have no such records either.

A collection already ended with a read of every disk, for the misdirected writes. So blanking reads, and keeps no record: one rule, which also holds for old logs. The price is that its time grows with the log.
What only the archive has is read too, by the leader, at 64 MiB in flight. For a log of years that is the limit to lift next, by the index, for streams that no pack or transaction has ever held.

An erasure also destroys what its stream had lost before. Those entries have no ranges in the command, so the search gives up if it meets a trim, a stream's pack or a transaction of the erased topics.

## A round

| stage | what it waits for | why |
| --- | --- | --- |
| Begun | The leader's search | It begins with a collection's first pack, which already ends all earlier passes, and fixes a cut beyond every reused file. Nothing has changed if the search gives up. |
| Amended | A restore point, and then a fence for each object | A restore that lacked the new hashes would take the objects for edited. A replica that has not heard would take them for damaged, and mend them. |
| Rewrites | Every member's disk, and then the archive | Readers take either hash meanwhile. What a node fills in or uploads is blanked on its way. |
| Done | | The erasures stay in the state's list until a collection, since caches and absent nodes have the old frames. |

## Smaller decisions

| question | chosen | not chosen |
| --- | --- | --- |
| Keeping the batch's CRC | Four bytes of its header that only repeat its count. | Four bytes of the value, as in the first trial. A short record has none to spare, and the result would depend on the order of erasures. |
| The frame's XXH3, which is not linear | 47 bits of the new one, in the header's reserved bytes. | A note among the blanked bytes, for the same reasons. |
| Changing a file | A copy, and a rename. | Writing 100 blocks in place, which is 16,000 times less. All replicas do it at once, so one power cut could tear every copy of a neighbour. It would need a journal that recovery and each rescue replay. |
| A reader whose state is older than the bytes | The batch says that it is blanked, and `Cut` reports those records as erased. Anything else refuses to parse it. | Zeros that pass every check. A relay that was behind would have served them as values. |
| The archive's hashes | The tree keeps the first, and the state lists amendments. | No hash during the round, which is three lines. The new hash could then have blessed an edit. |
| The fence | An object beside each segment, with the one hash that may go there. | A count in the purge's fence. A removed disk could then have mended nothing at all. |
| A part of a compressed batch | A collection. | Compressing again. The result may not fit, and differs between releases of the library, so replicas would not agree on the hash. |

## Wrong guesses

- The first trial hoped that a value of zeros with the same CRC would pass every check unchanged. The frame was refused, for its XXH3.
- The search first asked for the start of every partition. Two of the first 21 seeds asserted, since that row may be on disk.
- One seed in 320 sent a body of format 9 in an envelope of format 8. A node took its format from the state only after applying a frame, and not on installing a snapshot. That was true for any gated body.
- The purge that is repeated after an erasure had never run in a log with nothing deleted, so its pause was zero, and the leader listed the archive without rest. The simulator passed that. A test whose jobs take no time hung.
- A worker whose first pack had lost to another's waited for ever, and a late one could have begun a round over a futile one's hashes. Both were found by reading.

[An independent test](../../reviews/blanking-under-test.md) found four more faults, three of which could lose the entries beside an erased one.

## The judge

The search of disks and objects for erased values is unchanged. Where the ledger compared a copy with its frame byte for byte, it now also takes one that differs only in records which the log has erased,
and only once the round has reached its rewrites (`sim/ledger/blanking.go`). It checks each record that is left against its own list.

About one in eight plans with Kafka's clients begins with a user who only erases. Of the first 321, 168 finished a round, 557 in all, and 38 rounds were futile. A later sweep of 353 plans with trims had one failure, which the commit before has too. Three scenarios aim at it, and they catch seven planted bugs, in at most five seeds each.
An eighth, which left a file's tail, survived 120 seeds: short segments are shrunk anyway, and a full one has under a frame behind it. `TestBlankingTakesACopyThatLiesBehindASegmentsLastFrame` covers that.

## Limits

- Trimmed, compacted and transactional topics, and parts of compressed batches, still take a collection. So the collection stays, and nothing could be deleted. Kafka's producers often compress.
- A new leader begins the search again. A node that restarts begins its disk again.
- Each round seals about a dozen short segments, which stay.
- A disk that was removed before a round cannot mend the objects that the round replaced.
- Frames' digests and the first block lists stay, and so does a blanked record's length. With them a guess of a whole record can be confirmed, as it could by the batch's CRC.
