# The cleaner is a pipeline

**Current.** A pass has 32 packs in flight, reads four archived segments ahead, and keeps its index blocks between steps. From an archive 100 ms away a collection passes over 387 MB/s of dead log, and 244 when 70% is dead.
An idle cluster copies 184 MiB/s, which misses the aim of 250.

2027-01-10.

**Problem.** An independent test of 122d1224 found that the log takes 175 MB/s and cannot get rid of it. One pack of 256 KiB was in flight, reading waited for it, and each step walked the index from its root through the archive.

## Figures

Five voters with syncs of 2 ms, before commits took one write. Each is one run. The last two columns are from a quiet machine of 32 EPYC cores, on 10 to 16 of them. The first is that test's, on eight crowded cores.

| | 122d1224 | window, reading ahead, strain alone | and the two changes to its pace |
| --- | --- | --- | --- |
| passing over a log that is all dead, from 100 ms away, MB/s | 89 | 387 | not run |
| the same, 70% dead | 18 | 189 | 244 |
| copying beside 30 MiB/s of appends, MiB/s | 13 to 16 | 49, 53 | 97, 95 |
| copying on an idle cluster, MiB/s | not run | 59 | 184 |
| an erasure beside retention and 30 MiB/s, s | never | 8.4 and 9.2 | not run |

The window, the reading ahead and the kept blocks went in together, and were not measured apart. Packs of 4 MiB alone had given 35 MiB/s.

## Choices

| question | chosen | not chosen |
| --- | --- | --- |
| How the leader judges packs in flight | A pass's first and last packs go alone. No other changes what is stale, so the state can judge them, and the leader checks only their numbers. | A planned copy of the cleaner's state, as appends have. |
| Blocks of a base's tree | One in flight, which takes all the loose pointers. | One for each 16 packs, which needs their positions before they are applied. |
| Reading ahead | Jobs of their own, a segment each, as a hint. A step that lacks one reads it, and meets any error itself. | A larger step, which copies nothing while it reads. |
| Lost packs | The whole window is sent again after a second with no commit. | Replies. |

## Wrong guesses

- **Packs first.** They took every frame that a small limit allowed, and 2 of 400 seeds starved an append. Packs and other rounds now take turns.
- **The strain on commits would find the pace.** It held the cleaner at its floor of 64 MiB/s, even on an idle cluster. By our reading any steady flow doubles the commits of a light load, and resting gains none of that back.
  Now there is no rest without appends, and none for eight packs in flight, up to 160 MiB/s. Strain decides above that.
- **A pack is a round like any other.** Each waited for the appends' gathering, and then began another, so it delayed them too. Packs now go between the gatherings.
- **The collector reads only what it passes.** For each batch beneath a stream's base it looked in that base, a directory at a time. Beside [carried topics](carrying-a-topic.md) it passed over about 15 MB/s.
  It now asks only about what compaction has judged, and reads those directories together.
- A long step could lose a segment to the disk's own retention, and reported damage. It is now repeated in silence.

## The long run

`make turnover` has 60,000 appends a second, a tenth of them to a compacted topic and a tenth to one with two minutes' retention, an archive of 6,000 MiB that is 100 ms away, erasures and kills. **It has not been run for its 30 minutes, and no short form at that rate has passed.**

| short forms at the full rate | append p99 in each period, ms | erasures ended | archive's peak, MiB | overdue at the end, MiB |
| --- | --- | --- | --- | --- |
| 190 s, strain alone | 32.7 calm; 21.2, 21.2, 19.6, 19.1 | 1 of 4 | 14,124, rising | 4,294 |
| 240 s, with the pace and 32 passes at once | 34.0 calm; 35.1, 33.4, 35.6, 25.7, 19.9 | 3 of 5 | 16,130, then 12,852 | 0 |
| 240 s, `8e720e67`, no cores withheld | 9.5 calm; 12.4, 12.2, 13.2, 13.2, 14.7 | 2 of 5 | 17,821, rising | 0 |

All were stopped at their time limit, before their audits. Disks stayed at 2.7 GiB and memory at 1.1. The second led to the finding about directories above. The third has that fix, the limit of 160 MiB/s and commits of one write. Its waits are shorter, but its erasures and its archive are no better. It had not ended about 170 s after its load did, and its disks and memory peaked at 2.8 and 1.3 GiB.

With both, and commits of one write, a form of 300 s at an eighth of the rate and sizes ran on four crowded cores. It passed its audit, and its seven erasures took 18 to 190 s, the last two longest. The archive stayed between 2,049 and 2,669 MiB
from 141 s on, for a limit of 750. It failed on its p99: 97 ms, against 41 at the start.

**What limits an idle copy** was not found. 8 MiB in flight and commits of 14 ms would allow 570 MB/s. The job rests for a third of its time, and the five replicas had ten cores.
