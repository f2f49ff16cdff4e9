# Headroom: what a full machine spends, and who waits

2027-01-08

Waits are p50 / p99 in ms, with all data on tmpfs. The EPYC is a quiet 32-core VM. The Xeon is 16 to 24 cores of a crowded one.

## The problem

harrowgate.toml keeps 28.4 of the EPYC's 32 cores busy, so every hop of an append waits for a core, and nothing is left for a burst or a backlog.

| cores, by `perf record -g` | in all | socket calls | switching threads | the largest of our own |
| --- | --- | --- | --- | --- |
| generator | 10.9 | 3.8 | 1.7 | unpacking and auditing 1.3; submitting 1.1 |
| leader | 5.1 | 2.3 | 1.2 | checking and bundling 0.6; the turn 0.4 |
| four followers | 9.5 | 2.5 | 2.9 | fan-out 0.7; encoding 0.7; turns 1.0 |

Waking a socket's reader counts in two columns. Sampling misses two or three cores. There were 200,000 switches a second. By their stacks on the Xeon, in thousands: the producers' naps 42, Go's monitor thread 30, followers'
pollers 20, Go's idle threads 42, preemptions 19, and the leader's pollers 9.

**The roofline.** TCP's own work for 140,000 requests, as many replies and 1.2 GB/s of deliveries is 8.6 cores, and the floor pays that too. So no design that keeps a connection for each client gets under about 12.

## A contest within one run

A throwaway build (`8573b23f`) read its settings from shared memory. Each had four spells of a second, in turn, on the EPYC. These are the medians of the spells.

| alone | append | delivery p99 | cores | |
| --- | --- | --- | --- | --- |
| nothing | 5.9 / 21 | 60 | 28.5 | |
| reads held for 8 ms, and never 20 | 6.5 / 21 | 92 | 28.4 | |
| for 32 | 5.3 / 15 | 45 | 27.3 | |
| naps that keep Go's processor | 5.8 / 19 | 46 | 28.2 | kept, with `epoll` too |
| readers delay TCP's acknowledgements | 6.0 / 21 | 48 | 28.3 | |
| readers' threads at nice 10 | 4.4 / 11 | 290 | 27.2 | kept, at a lower value |
| under `SCHED_IDLE` | 3.8 / 10 | 330 | 26.7 | |
| confined to 14 cores | 5.0 / 13 | 48 | 27.7 | kept, as half of 16 or more |
| and the other pollers to the rest | 5.6 / 18 | 51 | 28.3 | |
| readers' rounds of 2 ms | 6.2 / 20 | 118 | 28.1 | |
| producers' rounds of 0.5 ms, not 0.2 | 5.5 / 19 | 49 | 28.1 | kept, while naps run late |
| the leader's pollers' of 0.8 | 6.5 / 22 | 55 | 28.3 | |
| turns of 0.6 | 6.1 / 18 | 51 | 28.1 | |
| writers' pollers at nice -8 | 5.2 / 13 | 110 | 27.3 | needs privilege |
| under `SCHED_RR` | 19 / 56 | 280 | 29.0 | |

So **the order in which threads run matters more than any one cost.**

## Each change taken out alone

The same method (`a3856b34`) on another EPYC, whose host withheld 0.1 to 1.1 cores. The first row has the naps, the longer rounds and nice 3.

| | append | delivery p99 | cores | switches a second |
| --- | --- | --- | --- | --- |
| those three | 5.8 / 17 | 101 | 27.5 | 185,000 |
| none of them | 7.9 / 32 | 108 | 28.2 | 206,000 |
| without naps that keep the processor | 6.0 / 21 | 58 | 27.9 | 195,000 |
| without longer rounds | 5.2 / 20 | 63 | 27.5 | 202,000 |
| at nice 0 | 6.3 / 24 | 49 | 27.4 | 182,000 |
| at nice 6; 10 | 4.8 / 14; 4.6 / 14 | 91; 89 | 27.0; 26.6 | |
| also confined to 16 cores (kept) | 4.7 / 12 | 70 | 26.9 | |
| reads held for 32 ms (24 was kept for a time; it is 20 again) | 5.1 / 16 | 72 | 26.5 | |
| readers' slices of 0.7 ms, not 3 | 5.5 / 17 | 98 | 27.4 | |

The first row leaves out the run's first second, when a backlog of 1.5 s from the warm-up was still draining. The first run on the other VM had one too, and later runs did not, so I infer memory that the host had yet to supply.

**Yielding cost deliveries too much.** The fan-out stage has one thread, which ran for a third of the time and waited for a core for half of it. It now keeps its weight and all cores, and any loop that falls 25 ms behind stops yielding.
With that, the confinement and the longer holds together, 18 Xeon cores had a delivery p99 of 29 and 36 against 126, and appends 7 and 11 against 9.
As landed, runs of 8 s on two EPYCs had 4.7 / 31, 3.9 / 9.6 and 3.7 / 8.1, and a delivery p99 of 50, 25 and 28. **The cores fell only from 27.4 to 25.6.**

## The generator was the overload's limit

In overload.toml it ran 1 s late. A late shard made 1,024 appends for each 4 ms of reading answers, each append with a system call of its own, and its clients held 2 GB that the collector then marked.
It now draws every arrival as a mere time, and gives its producers turns of up to 64 appends. So the later it is, the less each costs. On the Xeon its lateness fell from 154 / 889 to 1 / 112, its cores from 6.1 to 5.1,
and everyone's wait from 610 / 2,820 to 227 / 2,585. Dealing producers to shards by weight, and smaller buffers in a burst, were part of that and were not timed apart.

## TLS

With `--tls` the EPYC carried the load at 16 / 57, against 5.3 / 15, and had no storm of dials. The cipher takes 1.3 cores for 2 GB/s each way, which is its roofline, and the records' copying about 0.5. The profile is otherwise the same.
Kernel TLS would save only the copying, and was not built.

## Crowds of dials

redeploy.toml has 1,500 new writers a second, and twice 3,000 readers that connect at once. With `--tls`, on the Xeon, in single runs of 8 to 10 s:

| | writers that stay | short-lived ones | |
| --- | --- | --- | --- |
| every handshake runs at once | 7 / 390 | 20 / 667 | A poller that Go preempts goes to the back of a queue of thousands of goroutines. |
| each step of a handshake waits for a token, in order | | never connected | Each waited four times, ran out of time and began again, for good. The generator may also have run out of sockets. |
| only the first step waits, newest first; a fifth of the cores | p99 under 20, for both | | Too few: some readers had not connected after 6 s. |
| **that, with half of a client's cores and a sixth of a node's** | 4.4 / 31 | 7 / 115 | |

The second row is probably why [the same idea failed before](the-slowest-percent.md#tls-short-jobs-and-large-entries).

Late clients also dial other nodes, to compare them. They now put that off while eight others of their process are dialling the same node, as does a new client whose first dial is slow. That was not timed apart. It does nothing
for thousands of processes, whose handshakes are bounded only at the nodes.

## A leader's slow disk

A leader commits without its own disk, but only until 64 MiB wait for that. At Harrowgate's rate it then saved a third of the load for 0.6 s until it was deposed, and the p99 reached 1,280.
It now hands over when three quarters of that room are taken, if its disk is eight times slower than a majority's (`raft/own_disk.go`). On the EPYC producers then paused for 80 ms, not 465.
Readers paused for 909, I infer because those who left the new leader went to the old one. A follower in that state now tells readers that it is behind.

The simulator excused every handover as an operator's, which a test of its own checks noticed. This kind now counts as an election. Two of 200 seeds then failed:
with tiny limits, one stall of 90 to 150 ms filled the room. So the disk must now stay slow for 200 ms and 50 usual syncs.
**That gave back much of the gain at the full load,** where producers paused for 325, 223 and 41 ms. I infer that syncs on a full machine, which include waits for a core, make the patience too long. At two thirds of the load they paused for 17.
Readers still paused for 580 to 1,400, so telling them was not shown to help.

## A frozen node's Kafka clients

The watchdog reset them after 1.5 s, though the cluster gives a leader up after 0.6. It now waits 0.7 s. Producers paused for 647 ms against 1,686, in runs of different loads. Consumers' pause of 5.5 s was seen neither before nor after.
A node that is cut off can reset nobody, so its clients still wait for their own timeout.

## Wrong guesses

- **That delivery's cost is in its messages.** By that arithmetic, holding reads for 32 ms saves 3 cores. It saved 1.2: late pollers were already joining messages, and the rest is for each byte and entry.
- **That real-time priority is the roofline.** It was on a machine with idle cores. On a full one, and for the pollers alone, it tripled the wait.
- **That clients should gather appends sooner.** From 1 ms of queueing and not 10, the Xeon had 5.5 / 16 against 4.7 / 15. Most writers have no second append so soon, and pay for a timer.
