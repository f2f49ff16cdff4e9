# Gateways: relays that keep no log

2027-01-05

## The problem

On the VMs a machine moves 450 to 500 MB/s in and out together before its queues grow. Harrowgate's log is 175 MB/s, and its readers take
1,300. With *k* of the eight extra machines holding the log, this is what each moves, in MB/s:

| | a machine that takes writes | one that serves readers | all 13 |
| --- | --- | --- | --- |
| the floor, whose relays are fed only an eighth of the log | 290, doing both | | 3,200 |
| *k* = 8: all are relays | 490 | 400, for a follower | 5,850 |
| *k* = 4 | 425 | 345 | 4,600 |
| *k* = 3 | 305 | 370 | 4,300 |
| *k* = 2 | 225 | 400 | 3,900 |
| *k* = 0 | 130 | 510 | 3,200 |

So with eight relays no placement of clients helps: the mean is 450. Each relay also adds a copy to what every other must send, so relays could not add much capacity for writers.

## Options

1. **Feed each relay only the streams that its readers want,** as the floor does, and have readers choose a relay by stream. That is the best by the
   arithmetic. But such a relay has no frames, so it needs a second feed, with its own cache and its own way to hand over a reader that falls behind. Not built.
2. **Let a relay take the log only while it has readers.** It needs no setting, but the first reader would start a snapshot and a fill of the whole log. Not built.
3. **Let some relays keep no log.** A relay that was still catching up could already take writes, so this is a relay that never asks for frames. It needs only to be told the
   members. Chosen, though it adds a kind of node and deletes nothing.

Gateways are known by their IDs, for the reason that [relays](../reads/relays.md) are. A gateway has no Kafka door, because metadata is in the log.

## Measured

Cells are the append p50 and p99 in ms, and then the delivery p99 of the readers of everything. The simulated runs are of 2 s, with one seed:

    tideline sim --workload workloads/harrowgate.toml --profile vms --set host.least_steal_percent=0 --set host.most_steal_percent=10 --relays 3 --gateways 5

| relays and gateways | simulated, 150,000 a second |
| --- | --- |
| 8 and 0 | 22, 371; 395 |
| 4 and 4 | 15, 38; 84 |
| **3 and 5** | **13, 35; 63** |
| 2 and 6 | 14, 48; 77 |

A first trial on VMs, at 115,000 a second, had an append p99 of 120 to 145 ms in its last seconds with eight relays, and 70 to 80 with three relays and five gateways. The floor had
58. [performance.md](../../../docs/performance.md) has the later runs.

Doubling the rest between a reader's messages, to 36 ms, cut the followers' packets by a quarter and did not change the appends' latency.

## A wrong guess

[An earlier trial](ordering-by-reference.md) took the log away from relays and gained nothing, so we thought that their bytes did not matter. That trial had no readers, and the links were not full.
