# Overload: who is held back

2027-01-08

**The problem.** A full queue refused whatever arrived. Clients that retry at once took each place as it came free, so three patches had grown around it: room for
connections with no line, room for users with little, and [a reserve for the starved](../../bugs/overload/H7-starved-by-eager-retries.md) that opened with their wait. A client that connected
anew for each try still got no help.

**Now** the queue takes everything, and two measurements act on it (`holdBackHeaviest`):

- When its oldest write has waited 50 ms, light connections go ahead of backlogs: see the last section.
- When it is over its limit, it refuses the newest writes of the heaviest connection of the heaviest user, as fq_codel drops from its fattest flow.

That deletes the three patches, and their table of 4,096 refused connections. Two more changes keep the backlog in that queue, and the clients on their node:

- A bundle of plain appends counts for a sixteenth of its length in the inbox. The inbox is first come, first served for one user, and took fewer small appends in a turn
  than the leader decided. So their backlog stood there, ahead of light writers.
- The leader's door counts its own time in `LeaderTime`. A client took time in the inbox for a slow way to the leader, and opened connections to compare proxies.
  Time in the socket cannot be measured, so a result says `Held` if the leader has stopped reading its connection in the last second.

**What it gains** is not shown by the simulator's two overloads. In 40 seeds each, neither missed before or after, and appends resumed after a median of 1,559 and 1,451 ms, at
worst 3,944 and 4,976. So the row in the known issues stays.

**Not built: holding back at the socket by delay.** A session could stop reading the heaviest connections once the queue stands, which would keep bundles whole. Sessions already do so by
memory, at 64 MiB for a user. But the simulator does not run sessions, a held connection's pings wait behind its appends, and proxies' writes would still need the fair queue.

**What is left.** A light writer still waits behind the window, which allows 75 ms when disks or links are the limit ([why](windows.md)). With more single-write connections than places, the newest are refused, as before.

## Fairness caused the collapse

With bundles in place, harrowgate.toml still collapsed in about half of its runs. The front line held 4 MiB, or 20 ms of that load. Beyond that each connection got a line of its own, so bundles were dealt out
write by write, and each append paid for an `Order`, an answer and six cache misses by itself. The turn then could not keep up, the lines never emptied, and one short stall lasted for good.
At `3a328f8c` we had even brought the thinning forward from 100 to 20 ms, on the wrong guess that it was free.

Single runs of 3 to 6 s on a 32-core EPYC VM. Waits are the append p50 / p99 in ms.

| | harrowgate.toml | the turn | positions.toml at 600,000 a second | the turn |
| --- | --- | --- | --- | --- |
| lines after 4 MiB or 20 ms | 85 / 5,976 | 93%, 6.5 µs | 44 / 3,043, and saves 516,000 | 99%, 1.9 µs |
| never lines (no fairness) | 13 / 43 | 65%, 4.3 µs | 6.9 / 16 | 87%, 1.45 µs |
| every turn on one locked thread, with lines | 20 / 633, with a stall of the disk | 52%, 3.7 µs | | |
| that, and never lines | | | 8.5 / 26 | 83%, 1.4 µs |

So a leader now leaves the backlog in its bundles, and picks out the connections that have one write waiting, or an eighth of the mean (`promoteLight`). The deeper the backlog, the fewer those are, so the
cost cannot feed itself. Lines are left for large writes, for proxies, and for a queue that has stood for a second. The price is that heavy connections of one user share by their windows and not equally, until then.

With that (`08730e94`), again in single runs:

| | before (`2bbc35ff`, which also had the old commit of four syncs) | after |
| --- | --- | --- |
| bursts.toml | 16 / 362 | 8.1 / 95 |
| overload.toml: saved a second; the light writers | 152,000; 33 / 169 (with eight pollers) | 162,000; 47 / 183 |
| neighbours.toml: the small writers; the importers' rate | 30 / 116; 152,000 | 134 / 281; 101,000 |

Neither of the last two meets its target, and neighbours.toml is worse. Both were bound by the disk, where the log's writes had a p99 of 128 and 181 ms, so the wait is behind the queue and not in it.
That is not traced further. harrowgate.toml is not cured either: one run saved everything but had 183 / 2,906 after a stall of the disk, and one fell to 134,000 a second while the host withheld six cores.
In both the turn cost 5.4 to 7 µs. Picking out light writes reads the whole backlog, and its share of that was not profiled.

Keeping bundles whole behind full *links* was a mistake that a test of the model caught. Clients took a second longer to reach their proxies, since each first waits for its writes at the leader: with twice the load that its link carries,
the backlog lasted 3 s and not 2. So a leader that is offloading uses lines at once.

## A slow write bounds the rate

The whole harrowgate.toml fell behind once the log's writes took over 100 ms. The model shows why, with a disk that is only slow (`sim --workload` with `--set disk.sync_ms=N`, 150,000 a second offered).

| a write takes | saved a second |
| --- | --- |
| 30 ms | all |
| 60 ms | about 160,000 at most |
| 120 ms | 60,000 |
| that, with a window of 48 MiB for each follower and 64 MiB uncommitted | 120,000 after 7 s, and rising |
| that, with only the flow window's target at 300 ms in place of 75 | 95,000 |
| that, with both | all, with a median of 170 to 200 ms |

Neither was adopted. Both lengthen the queue that light writers share when the disk's rate is the limit, and that was not measured.

## Placing each write once

2027-01-08, later. Picking out light writes was profiled at last. In an overload it took over a third of the leader's turn, so it was one more remedy that added load. overload.toml drained at 161,000 a second.

A user now has three kinds of line (`replica/user_queue.go`). Once the front line has stood for 30 ms, a connection may have three writes there. The rest join one shared backlog, and beyond 256 KiB a line of their own.
A heavier line is never served ahead of an older write in a lighter one, which keeps each connection's order with no other bookkeeping. That replaced promotion, thinning, their timer and the rule for when to use which.
In a profile at twice Harrowgate's rate, placing writes took about a tenth of the leader's turn.

On paper, and not built:

- *A calendar of rounds, as in approximate fair queueing.* It is one mechanism, and exactly fair. But connections at different rates land in different rounds, so bundles fall apart, which was the first collapse.
- *One line, kept to 10 ms by tiny windows.* 1,500 clients would have two appends each in flight, so nothing could be batched, and each brief stall would push the busiest writers' backlogs out to their clients.
- *Two bundles at the door, light and heavy.* It would split none, but the simulator and the proxies would not run it.

**The price.** Connections in the backlog share by their windows, and a full queue sheds its newest write, whoever sent it, once no flood is heavier. In the scenario `relays-behind-a-long-queue`, where a new client must get past such a queue, appends resume after a median of 904 ms and at worst 3,338, against 664 and 2,050 before (100 seeds).
Lines for everyone gave 799, so the shared line is only a part of that. It was about 1,200 until a front line that has stood for 100 ms was held to one write a connection, and clients gathered.
The clients' side is in [queueing-delay.md](queueing-delay.md), with the measurements of both.

Since 2027-01-09 a connection has [one place in the front line](../../bugs/overload/seeds-4-an-overload-after-a-fault.md), which its few writes take in turn.
