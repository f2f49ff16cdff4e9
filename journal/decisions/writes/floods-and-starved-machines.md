# Floods and starved machines

**Current.** A flood's bursts stay whole in the leader's queue. The target for a flood's light writers is **not met**, and a TLS storm's backlog still hardly drains.

2027-01-10.

## What was measured first

Single runs on a 32-vCPU EPYC VM that the load generator shares, on tmpfs with syncs of 2 ms, all audited. The faults were cut to 10 s or less. No floor was run beside them. None had a needless election.
Rates are in thousands a second, and each p99 is the range over the seconds.

| case | cores withheld | rate | append p50; p99, in ms |
| --- | --- | --- | --- |
| 900 offered | about 0.7 | lost from the output | light writers: 27 to 67; 74 to 155 |
| Harrowgate, all of it on 18 vCPUs | 0 | 150 | 23 to 75; 72 to 207 |
| Harrowgate, and a real-time spinner takes 16% of every vCPU, in bursts of 1 to 8 ms | 0.4 | 150 | 17 to 26; 44 to 80 |
| Harrowgate, and the replicas share 16 vCPUs | 0.3 | 150, and the usual p99 within 2 s | 59 to 113; 141 to 391 |
| Harrowgate, and syncs of 300 ms, before [their cure](slow-syncs-cost-time.md) | 0.1 | 22, and then 260 | 9,800 at the p99 |
| Harrowgate with TLS, every connection broken, and then all replicas killed | about 2 | 98 to 175 | Writers were back in 1.9 s and readers in 2.5. The p99 was up to 17,000. |

**Taking five cores away does not make the p99 of seconds** that was seen when a host withheld five. Nor does taking 14. But 18 vCPUs did the work of 25, so vCPUs seem to share physical cores, and a host that withholds five probably slows the rest too.
A spinner is also kinder than a host, since the scheduler can move a thread away from it. So that case was not reproduced at the full size.

## How it collapses

A tenth of Harrowgate on two cores of a crowded machine did collapse, with [counters](floods-and-starved-machines.patch) in the clients and the nodes. Batching works as it was meant to: clients sent 4 to 20 appends at a time, and readers were held for 80 ms.
Three things then add work.

- **Fresh memory.** In one profile, clearing huge pages at their first touch took 55% of the followers' time. A backlog grows the heap, but so does a short run's warming up, and the two were not told apart.
- **Reads leave the fan-out stage,** 150 to 500 times a second among 300 readers. The feed then serves them on the replica's own turn, with no hold, and unpaced until they are 5 s behind. At worst the stage sent nothing, and commits took 1 s.
- **Clients move.** They dialled 60 to 400 times a second, and sent 16 to 61% of their appends by proxies, which share the same cores.

## What was tried

The two-core runs varied more than their rows differ. The model had 400 writers, 12,000 appends a second, and one core at each replica for 5 s. Each figure is one run.

| attempt | two cores: mean rate of 15; worst p99 | the model: worst p99; elections | verdict |
| --- | --- | --- | --- |
| none | 8.5; 11.7 s | 3.5 s; 3 | |
| Appends gather for up to 150 ms, and not 50 | 12.9; 7.5 s | 2.4 s; 4 | Not shown to gain, and it delays every backlog. Left out. |
| Only 1 s on the way counts as a queue in the network | 10.3; 9.6 s | 2.5 s; 4 | The same. It would also fill slow links. |
| A writer's usual window is doubled, and fades four times more slowly | not run | 2.1 s; 4 | Left out. |
| Those first two, half the standing queue, and whole bursts | 10.8; 10.6 s | not run | |

## Whole bursts

In a flood each client sends bursts, and its backlog at the leader has often just emptied. So its first append took a place in the front line, and the rest went one at a time to the backlog.
That cut every bundle at every connection, and each piece is decided, logged and answered by itself. A burst of more than six now goes to the backlog whole.

| `BenchmarkQueueInAFlood`, three alternate runs: a bundle of 80 appends | pieces | µs |
| --- | --- | --- |
| before | 16 | 12.9 to 13.4 |
| now | 1 | 3.6 |

The queue had been 16% of a flooded leader's turn. What that gains in a flood of 32 cores was not measured. The cost is that the first append of such a burst waits with the rest.

## What is left

- Reads that have fallen a little behind should be held as the stage's are. That is the likeliest cure for the collapse, and for a storm's backlog. It was not built.
- **starved-1.** In the model, a leader whose one core is filled by its clients' sockets is deposed, as it was before these changes. Its followers have no such load, so it alone looks slow. One of the runs on two cores had an election too.
