# A replica votes once it has what is not archived

2027-01-08.

**The problem.** An emptied replica was admitted only with no gap: three hours at 2 TB, by an independent review's arithmetic. It filled oldest first, and so fetched what retention was about to drop.

**Why it is safe.** A lost replica abstains so that it is not counted as a holder of entries that it has lost. A replica may drop an archived segment at any time and go on voting, so its vote never spoke for those.
What rests on the disks alone is what is not archived, and what the scrubber lists as damaged. Admission and changes of members now wait for just that (`LacksUnarchived`).

**What it costs.** While the rest is filled in, older entries are in the archive and on four disks. An operator who empties each replica as soon as the last one votes is left with the archive alone,
and with any rot there that the scrubber has not reached. The runbook's rule is unchanged: wait until nothing is missing. A removed disk is still read back before it may go.

| question | chosen | not chosen (by reasoning) |
| --- | --- | --- |
| Order | Newest first, a segment to each filler, each from another follower. | Oldest first within the unarchived part: the archive takes that from below anyway. |
| Files that a copied directory has, and that must be examined before a drop | Three fillers of their own. | Last in line. No segment could be dropped for hours, and the disk would fill. |
| `fill_mb_s` | Bounds all but the unarchived part. | Bounding that too, which would let a low rate delay the vote. |
| Telling the scrubber to read all that is missing | No. | It would read 2 TB of the archive beside the 2 TB being filled, to shorten a window that the runbook closes. |

**Three traps.**

- The list of missing ranges is bounded, and joins its last ones. Filling from the end splits the last one, so with a short list every step was forgotten. A filler now notes all of its progress again until it sticks.
  That was not enough: a split of one gap joined two others, and with three ranges and 32 fillers the work was done again for 15 minutes (seed 573, with Kafka's clients). A full list is now not split, and a finished filler waits for the gap's end to reach it.
- The pace was computed in microseconds for each turn, which rounds a low rate down to nothing.
- An emptied replica passed over the dropped segments one at a time in a single turn: 82 million after a year. It now leaps over a gap.

**The simulator** draws the rate, checks each admission against the disk's bytes, and takes a disk for rebuilt as soon as it is admitted, so that plans wipe others while it still has a gap.
Its first alarm, in seed 11, was the check's own: the frame had been damaged unnoticed after it was filled in.

**Measured,** once, on five real processes with a directory for an archive, data in memory, four busy cores and 300 appends a second. The build had segments of 64 KiB and frames of 16, so that the count is 2 TB's and the bytes are not.

| segments | a restart is ready, with memory | an emptied replica votes, with memory | it is whole | `restore` |
| --- | --- | --- | --- | --- |
| 3,000 | 0.20 s, 210 MiB | 0.07 s, 43 MiB | 2 s | 0.1 s, 31 MiB |
| 30,000 | 0.12 s, 63 MiB | 0.08 s, 47 MiB | 17 s | 1.4 s, 57 MiB |

A restart follows the log since the last checkpoint, which was longer in the first row. At full size and load the vote should wait for the archive's lag, of some ten segments: a few seconds, by arithmetic.

Run again after the write path's redesign, against a mock of S3 with no delay. `verify` passed each time.

| segments | restart | votes | whole | `restore` |
| --- | --- | --- | --- | --- |
| 3,701 | 0.10 s, 51 MiB | 0.10 s, 52 MiB | 1.6 s | 0.4 s, 42 MiB |
| 30,481, twice | 0.13, 0.10 s; 66 MiB | 0.16, 0.10 s; 55 MiB | 23, 12 s | refused until the mock honoured `start-after`; then 6.8 s, 67 MiB |

With Harrowgate's full load and 1,000 MiB retained it was whole after [4.2 s](../../measurements/what-the-disk-rewards.md#floods-replays-and-catching-up).

**2 TB in the simulator** is out of reach in bytes. The 92 GB of `catchup`, with its cut of ten minutes, take 15 minutes of a core and 9 GB, so it would need six hours and 200 GB.
`tideline sim --scenario thirty-thousand-segments` has the count instead, and takes four minutes. Both passed, in one seed each. With 51,114 segments, a replica that was some 2,400 behind joined 43 ms after its return, and an emptied one voted after 91 ms.
The ledger had checked the whole archive at each record, by a search of all names for each frame. With `long-log` it does so once in 1,024 segments, and checks only the new ones between.
That plan retains everything, because each drop lists the directory, which took half of the run's time. A real replica does that too, 2.6 times a second at Harrowgate's load.
