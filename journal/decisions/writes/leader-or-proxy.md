# When clients write to the leader, and when through proxies

2027-01-05

## The problem

With more than 16 writers, all went through followers. On one machine that made harrowgate.toml three to ten times slower than at `a6f969f`
([one-machine-regression.md](../../measurements/one-machine-regression.md)). A follower serves 750 readers, and the copies of bundles cost processor time that the machine
lacks. On VMs the same route carries twice as much as the leader can. The number of writers says nothing of which case we are in.

## The rule

Clients write to the leader until its own clients' writes have been late for half a second. Every result then asks them to use a proxy, until the load is
no more than a leader has been seen to carry (`proxy.Offload`). With four relays or more, it always asks that. This replaces the count of writers and
the client's test for a heavy writer.

## Measured

harrowgate.toml for 6 s on a shared 32-core VM, in turn. Each cell is a run's append p50 / p99 in ms. A star marks a run in which the host withheld much processor time.

| | runs |
| --- | --- |
| `a6f969f` | 18.5 / 46\*; 6.4 / 14; 10.5 / 34\* |
| always through proxies | 51 / 217; 22 / 96 (readers never move) |
| this rule | 18.4 / 57\*; 9.3 / 26; 14.4 / 45\* |
| this rule, and readers never move | 10.7 / 25; 8.3 / 19 |
| this rule, and 12 pollers in the client in place of 8 | 16.6 / 44; 9.1 / 24 (readers never move) |

Simulated on an early version of the rule, on five `vms` with the readers and no relays, after a warm-up of 5 s:

| appends a second | 25,000 | 45,000 | 55,000 | 65,000 | 75,000 |
| --- | --- | --- | --- | --- | --- |
| always through proxies | 14 / 42 | 16 / 49 | 18 / 55 | 28 / 83 | 58 / 237 |
| this rule | 12 / 49 | 16 / 50 | 17 / 63 | 21 / 95 | 31 / 182 |

## The price

A load that leaps from nothing to more than the leader can carry builds a backlog before the clients have moved. With links of 300 Mbit/s, a leap to twice the leader's
capacity gave a p99 of 850 to 1,000 ms over the first 6 s, against 13 ms, and 13 ms afterwards. With links of 80 Mbit/s and 300 writers the backlog lasted 3 s, and **in 3 of 4 such runs
it set off an election,** since a full link delays the leader's pulses too. There was none at 300 or 800 Mbit/s.

## What failed

- **The first version changed nothing on one machine.** Half of the writers left the leader in the stall at start-up, and avoided it for 30 s. Others left because their
  own process was late, which looked like a slow route. A leader is now avoided for half a second at first, and is never left for being slow: a proxy's writes go through it too.
- **Waiting a whole second, and letting slow clients stay.** A client whose writes were slow never asked itself which node it preferred, so the leader kept a third of the load.
  At 75,000 a second the simulated p99 was 3.4 s.
- **Judging lateness by the present round trip.** A full link lengthens that too, so it is the least that counts.
- **Refusing the leader's queue at the moment of the change.** It cut the p99 of that leap at 300 Mbit/s from 970 to 580 ms, but did not stop the election at 80. Kafka's clients would be refused too, and cannot move.
- **A fixed 20 ms before a client compares proxies.** It cut connections on the simulated VMs from 15,800 to 11,900, but on a rack clients then stayed with a follower that lost 2% of its
  packets (p99 13 ms, against 5). The threshold now follows the round trip, up to 20 ms. Waiting 250 ms more saved another 1,900 connections, and doubled the p99 under faults.
- **Leaving it to clients to count the relays.** They hear of new ones only every 5 s, so half stayed on the leader. With three relays and five gateways on the simulated VMs, the first 3 s
  of harrowgate.toml had a p99 of 1,790 ms. It was 119 once the leader counted them, and 84 once a writer also kept its window when it moved.
- **Letting a client use a busy leader that is much nearer than its proxy.** Under a flood every proxy seemed far, and half of the writers went back. The exception is gone, so a client whose site
  has only the leader now pays for a detour while the leader asks for proxies.
- **Copying only bundles of 4 KiB.** At 15,000 a second over four proxies most were smaller, and the leader's link of 300 Mbit/s stayed 88% full (p99 55 ms). While it is backed up the limit is 1 KiB (16 ms).
- On paper: a share of the clients that grows as TCP's window does. It must keep probing the leader's limit, which is where the tail comes from.

## Found on the way

In an overload, followers asked the leader for bundles whose copies were only queued, and those repairs filled its link. A follower now waits three times as long as its last repair took.
With 800 Mbit/s links and 100,000 a second offered, the sixth second saved 57,000 in two runs, against 34,000. Waiting only as long as the repair took gave 51,000 and 56,000.

Those gains did not all last: with later changes that second saved 29,000 and 41,000. Clients went back to the leader once they had left every proxy, and sent everything again with each move. They now keep off it, and wait for their tries
for twice the next node's latency, which gave 41,000 and 51,000. **An overload of the followers' incoming links still loses throughput:** it falls from about 65,000 a second to about 45,000 within 5 s. A follower that lags gets many bundles twice, once as
a copy and once as a repair, and so lags more. To wait for copies as long as they keep coming would cure that, but would let one slow proxy delay every follower's readers.

    printf 'seconds = 6\nproducers = [{ count = 300, rate = 100000 }]\n' > overload.toml
    tideline sim --workload overload.toml --warmup 0 --set network.link_mb_s=100

## Bursts on one machine: not this rule

bursts.toml had become much worse than at `a6f969f`, and we suspected that a burst sent the writers to proxies. It did not in any of these runs of 9 s, taken in turn on one 32-core VM. Cells are the append p50 / p99 in ms.

| | runs |
| --- | --- |
| `a6f969f` | 5.0 / 74; 5.9 / 86 |
| `aad825c` | 10 / 526; 9.3 / 485 |
| never asking for proxies | 8.9 / 506; 10 / 619 |
| judging lateness by the commit alone, without the queue | 24 / 802; 9.8 / 496 |
| deciding up to 32 MiB in one Flush, not 512 KiB | 21 / 269 |
| that, and never asking for proxies | 54 / 341; 9.2 / 195 |

So the limit on one Flush doubles the p99 of a burst. It stays, since floods of costly requests set off elections without it. The rest is the leader's thread. In 6 s of harrowgate.toml its turns took 5.0 s,
against 3.6 s at `a6f969f`. A third of the difference is in `Planner.append` (0.99 s against 0.48), where the time goes to the first touch of a stream's or a client's row. Two guesses are untried: that the new
queue hides the coming writes from the prefetch, and that turns which move from core to core find a cold cache.

## Only for full links

2027-01-08

By `c9658bc` the leader's turn took 6 µs an append, and was the limit on one machine. Its writes became late, so the rule sent the clients to proxies. That made it worse:
a forwarded append still cost the turn 5.1 µs, waited behind a follower's readers, and doubled the sockets. An independent review saw harrowgate.toml collapse in every run in which the rule fired.

Lateness now counts only in a period when, for three quarters of the time, no Flush left writes behind that the window had room for. A full link closes the window, and a full turn does not.
The alternative was the host's own measure of how busy the turn is. The pure core cannot see that, so the simulator would have run another rule than production.

That was not enough. In neighbours.toml the disks were the limit, the window closed, and the leader kept only 17% of the appends. An acknowledgement now also says how far the log has *arrived*.
A write counts as late only while frames take 5 ms more than a round trip to reach any follower. Slow disks delay the acknowledgement, but not that.
