# Shorter failovers

2027-01-08

## The problem

The targets are for the worst client: 50 ms for a handover, 150 for a killed leader and 700 for a frozen one. With no load to speak of, in virtual time,
a frozen leader already cost 666 to 762 ms, so no real machine could meet that one. The trace shows where it went.

| step | ms |
| --- | --- |
| followers wait out `Patience` | 520 to 600 |
| the first of them waits out `CampaignDelay` | 10 to 90 |
| pre-vote, vote and first commit | 5 to 10 |
| a client that has found the new leader lets its old tries drain, on a node that is frozen | 50 |
| a reader on that node pings after 400 ms of quiet, and waits 300 | 700 in all |

## What was tried

`tideline sim --workload`, profile `rack` with a sync of 0.5 ms, 20 producers and 5 readers. Each cell is the median, p90 and worst of 36 faults, in ms.

| | killed: producers | frozen: producers | frozen: readers |
| --- | --- | --- | --- |
| before | 52, 72, 153 | 666, 694, 706 | 692, 702, 703 |
| a leader that sends nothing at all is distrusted after 450 ms | the same | 534, 605, 606 | 565, 604, 701 |
| and `CampaignDelay` is 5 to 35 ms, no draining, readers ping after 300 ms | 36, 42, 44 | 475, 555, 556 | 469, 479, 503 |

The last three changes were measured together. Only the first of them touches a kill, and only the last a reader's worst case.

**450 ms was wrong.** The scenario `leader-that-is-late` stalls the leader for 450 ms and expects it to keep its place, and 18 of 20 seeds failed. I had
run the sweep and not the scenarios. Silence counts from the last message, which can be 60 ms before the stall, and a stalled connection took 20 ms more to
resume. So `Silence` is 530 ms, which gives back 80 of the 130. One seed in 400 of that scenario (78) still fails, by another rule: the two stalls add up to
`SlowPatience`.

The rule needs reliable links to a majority, so a replica that has itself been stalled or cut off does not use it. It leaves `Patience` alone, on which the checks
for a reverted machine rest, and no wait for a better log changed. `CampaignDelay` grows back to 90 ms by a round trip of 28 ms.

## Clients that rested on the replaced leader

In `slow-leader.toml` at a small scale, the p99 stayed at 60 ms for 2.5 s after a leader that was starved of its processor had been replaced. Under a slow leader every
proxy looks slow, so a client leaves each in turn, and avoids it for 30 to 60 s. One of them then wins, and the client prefers the old leader to it. A new leader
is now pardoned. The script `deposed_leader` shows the client going to the old leader without that. Having every client think again at once, and not within its usual second,
showed no gain in two seeds, and would make all of them dial together. It was not kept.

## Real processes

The worst producer's pause in ms. The small runs have a tenth of Harrowgate's rate and producers, on four cores of a crowded machine, and a RAM disk.

| | handover | killed | frozen | cut off |
| --- | --- | --- | --- | --- |
| small, before all of today's changes here (one run, on the older write path) | 112 | 140 | 786 | 765 |
| small, after | 16, 14, 20 | 62, 90, 106 | 613, 621, 635 | 742, 696, 703 |
| two more, before the report's fault below was mended | | 75, 98 | 665, 633 | 795, 687 |
| 32 cores at `6e1032b8`, 90,000 a second, 4 cores stolen | 348 | 407 | 941 | 1,183 |
| the same at 150,000, which it did not carry even before the faults | 1,286 | 1,331 | 1,501 | 2,416 |

In `handover.toml` on that machine, with 20,000 appends always unanswered, the pauses were 85, 445 and 244. **So the targets are not met at the full load.** The backlog took 4 to 10 s to drain at 90,000 a second. Those runs
predate the fix that keeps bundles whole under a backlog, and were not repeated.

A cut-off leader costs producers about 80 ms more than a frozen one, though readers pause no longer. That was not traced. Nor was the p99 being normal only just after that replica's return, which suggests a second, small disturbance.
A slow disk was replaced after 1.1 to 1.2 s in virtual time, and a leader with a tenth of its processor after 1.5 to 1.9 s.

**The report was wrong too.** Handovers showed exactly the pause of the kill that followed them. A fault's figures took in the whole slice of 100 ms in which the next one fired, which did not matter while every pause was longer than that.
