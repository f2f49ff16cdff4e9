# One write commits

Undone on 2027-01-09, since it [could lose an entry](../../bugs/consensus/N62-a-resume-beside-a-damaged-write.md). Several flushes in flight, and frames that overtake seals, remain.

**Problem.** The fixes for [L5](../../bugs/recovery/L5-damage-to-the-last-write.md), [L6](../../bugs/recovery/L6-backup-copied-over-the-files.md) and [L23](../../bugs/recovery/L23-the-anchors-lag.md) put three syncs in a row before every acknowledgement: the frames, the manifest,
and then the directory beside the anchor. A frame also waited for the flush before its own. In an independent review's prototype, dropping all but the first took the median at 150,000 appends a second from 7.1 to 3.2 ms.

## Options

| option | verdict |
| --- | --- |
| Sync the anchor beside the frames | A power cut can leave it ahead of an intact disk, which is then in doubt after every ordinary power cut. Evidence on disk must stay a lower bound. |
| Acknowledge what is written, under either setting | With `strict_recovery = false`, one damaged disk then loses entries: 9 of 18,018 cases in the review's model. |
| Two marks in each acknowledgement: commit on five written, or three sealed | It needs a new commit rule, and waits for the slowest of five. Not built. |
| A seal that only renames and anchors, with the manifest left to a slow path that drains the flushes | The reviewed design. It saves one sync in the background. But the floor would no longer follow the log, the generation file would need a new meaning, and every hint and checkpoint would stall the log. |
| **A seal is the old flush's tail: the manifest, then the rename and the anchor** | Built. *Sealed* is exactly what *durable* was, so `strict_recovery = false` keeps every protection by acknowledging that, and no message changes. Hints, checkpoints and drops ride in seals, and frames overtake them. |

Strict recovery makes it safe. A disk that loses unsealed frames under a running kernel is noticed by [the memory mark](../recovery/memory-mark.md). One that loses them across a reboot is Unproven, like a machine that was restored whole,
and so counts only when every voter is heard. Three holders, of which at most two are bad, leave one to compare logs.

## What had assumed one flush at a time

- A stamp said that all before its own write was durable. It now has the end of the unbroken run that has landed (planted as `stamp-of-its-own-start`).
- Any stamp in a later segment was taken for damage. It now goes by that end (`later-segment-accuses`).
- A damaged disk voted by its floor, as an upper bound on what it had acknowledged. The review expected such a voter to abstain from now on, so that `three-damaged-logs` would need an operator. Instead recovery
  follows the frames on from the floor, and the voter abstains only if those are damaged too.
- A disk must say that it acknowledges unsealed frames before it does. Otherwise turning the setting off after a power cut would bring back the second option.
- The simulator's ledger dropped a frame that it saw before its parent. That failed 19 of 200 seeds, all with a sole voter.

The design only raised an alarm when seals lag, and let the unsealed tail grow. Here a replica also stops acknowledging after a second, so what a reboot can hide is bounded.

A synced write is `pwritev2` with `RWF_DSYNC`, and only where the file is really direct. Through the page cache, two that overlap would share one error, so there it is a write and a sync that takes its turn.

## What it gives up

An independent audit showed the cost on real processes (`test/promises/run unsealed-resume --seed 1108`). The power fails, the only holder that returns has a damaged last write, and the operator resumes with a true word.
An acknowledged entry is then lost, where that disk used to be Lost. Without the `resume` the cluster waits, and loses nothing. The simulator does not show this, since its operator never vouches for such a disk.

A second flag for replicas that cut a torn tail would say little: under load most power cuts leave one, and a write that was dropped whole leaves none. Only the third option above closes it.

## Sweeps

1,500 ordinary seeds from 1,000 passed. Of 1,500 with `--mistakes`, seed 2246 stopped without a loss, at [two frames under one mark](../../bugs/recovery/L22-reverted-with-its-memory.md#what-is-left). Its shrunken plan does so in 12 of 150 seeds, and in none
on the commit before. I take that for timing, since the plan was shrunk on this code, but did not show it.

## Gains

On a 32-core VM whose host was busy, three runs each, in turn. The flood was limited by the leader's processor, not the disk.

| | before | one write, seals every 20 ms | every 100 ms | one flush in flight, not four |
| --- | --- | --- | --- | --- |
| `lone.toml`, median in ms | 2.63, 3.04, 3.00 | 2.26, 1.83, 1.38 | 1.84, 1.77, 1.40 | |
| its p99 | 4.1, 4.6, 4.3 | 6.2, 3.5, 2.0 | 3.3, 2.9, 1.9 | |
| `flood.toml`, thousands a second | 191, 165, 165 | 167, 168, 223 | | 161, 164, 172 |

Rarer seals gained nothing that the noise did not cover, so the window stays short.

## Zeroing ahead loses

The design wanted every write to go to blocks that were written before, by zeroing ahead where no file can be recycled. A C program had five writers on one virtual disk, with ext4 and no journal,
each making direct synced writes. These are the median waits for the third copy in ms, and the MB/s of log, in three runs.

| the blocks | 4 KiB | 256 KiB | 4 MiB |
| --- | --- | --- | --- |
| only allocated, as in a log that only grows | 0.33, 0.30, 0.28 | 1.20, 1.25, 1.12; 902, 914, 611 | 1,108, 1,387, 1,469 |
| recycled | 0.20, 0.21, 0.19 | 0.61, 0.71, 0.66; 1,377, 1,342, 798 | 1,524, 1,370, 2,043 |
| zeroed just ahead | 0.20, 0.20, 0.18 | 1.56, 1.37, 1.58; 704, 763, 682 | 728, 740, 729 |

So zeroing gains a lone client 0.1 ms, and costs a busy log a quarter of its wait and up to half of its rate. It was not built. Recycling and `prewarm` [stay](../storage/used-blocks.md).
A file system with a journal should make fresh blocks dearer, and was not measured.
