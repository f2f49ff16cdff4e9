# An erasure that costs what it erases

**Current.** Not built. An erasure still copies all that is live. This is the design to build next: blank the bytes where they lie, after bounding where that can be. Two small trials are in [the patch](an-erasure-that-costs-what-it-erases.patch).

2027-01-10.

**The target.** Erasing 100 scattered entries from 200 GB rewrites under 10 GB on each replica, and ends within 5 minutes beside 60,000 appends a second.

**The roofline of copying.** 200 GB in 5 minutes is 670 MB/s into every replica, beside the load, and twenty times the bytes allowed. No [pipeline](the-cleaner-is-a-pipeline.md) gets there.
Each node also reads back all of the log that it keeps after a wipe. With no `retain_mb` that alone is 670 MB/s.

## Where an entry's bytes can be

[copy-and-delete](copy-and-delete.md) declined anything cheaper because these places are unknown. Each can be bounded:

| place | how to know it |
| --- | --- |
| Where it was saved | The stream's index. |
| The whole log's base, and its stream's | Their trees, by index. |
| Older bases, and abandoned passes | `Cleaning.copies` would have to keep each pass's span until that is deleted, and not only 32 sums. A pack's directory then says whether it has the index. |
| A transaction's staged batches | The publishing frame would name where they lay. |
| A refused retry within a later frame | Unknown today. The state would count, for each segment, the bytes that no index leads to. Those are dead from the start, so they can be blanked once, in the background, and an erasure waits only for those not yet done. |
| The tail of a reused file | Zeros beyond the last frame when a segment is sealed. That is under a frame's worth, but for segments that are sealed early. |
| A write that the disk misdirected | Only a read of everything finds it. It would have to leave the erasure's promise, and be left to the scrubber's day. |

A log from before such a release has none of those records, so its first erasure would still be a whole collection.

## Three ways to destroy them

| | written for 100 entries | what must change | trial |
| --- | --- | --- | --- |
| **Blank in place** | 100 to 200 blocks on each disk, and 100 objects of 64 MiB in the archive | The frame's check, the archive's hashes, and every way that puts a frame back | Below |
| Collect only those segments | 6.4 GB, into the log | `Deleted` is one number in the store, the filler, the scrubber, restores, `packs.View` and the feed. It would become a set, with a base for each hole. | None |
| Destroy a key | One key | Every byte that is stored or sent | Below |

**Blanking, first trial.** A CRC is linear, so four chosen bytes make zeros have the same CRC as the value that they replace. We hoped that every check would then pass unchanged. The batch's own CRC and the index's digest do.
But the frame is refused: its header has an XXH3 of its commands, which is not linear, and the chain of digests rests on that header.

So a blanked frame must keep its header, and say within the blanked bytes what its commands hash to now. `ParseFrame` would look for that note only after a mismatch. A batch with survivors is first copied to its stream's base,
which costs that partition and not the log. Then:

- A node that is behind has the whole frame, which still passes. So an erasure must go on waiting for every member, and `mend` from a removed disk must apply the erasures since.
  That needs their positions for as long as the segment lives, which belong in the log and not in the state.
- Each rewritten object has a new hash. `hashtree` has exceptions for that, in the state, which would grow by 100 with each such erasure. The pages above them must be written anew instead.
- `verify` and the simulator's ledger compare whole frames, and must learn to pass over a blank.

**A key, second trial.** AES-GCM opens 1 KB in 0.26 to 0.31 µs with its key at hand, and in 1.4 to 1.8 µs if the key is set up for that entry, on a busy machine. That is under a third of a core at 150,000 a second, so the cipher is not the obstacle.
The keys are. Users erase by record key or by offset, which is known only afterwards, so each batch needs its own: 2.4 MB/s of keys, which must themselves be replicated, archived, restored and destroyed in place. That is blanking again, on a smaller log.
A key for each stream suits only `--all`. And batches would no longer reach readers as they were stored.

## What the pipeline and carrying taught

- Copying is the smaller part of an erasure beside carried topics. Moving their bases comes first, and each is moved whole, though at most one has the entry. A base whose stream has lost nothing need not move once the log is not deleted beneath it.
- A base can now be [extended](carrying-a-topic.md#gathering). One could as well replace a single pack, which is what survivors of a blanked batch need.
- Under retention an erasure is already bounded by one turnover, with no copy needed. A setting that only waits for that was left out: it helps only where a turnover is short, and there the copy is short too.
