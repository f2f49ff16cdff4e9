# Fewer wake-ups, and what each mechanism of the host is worth

2027-01-05

Latencies are append p50 / p99 in ms, from runs of 4 to 6 s on a 32-core AMD EPYC VM that ran nothing else. Its host at times took up to
a tenth of it, and such runs are starred. A throwaway build had a switch for each mechanism and timed each stage. Writers were held on the
leader unless it says otherwise. **Only this one kind of machine was used,** and the same build varied from 7 / 20 to 16 / 59 in quiet runs.

## The problem

A lone client's append cost the five replicas 95 context switches and 3.7 ms of processor time. Five idle replicas made 4,700 switches a
second. A switch costs about 45 µs on this VM, and under Harrowgate's load a woken thread waits 2.7 ms for a core at the p99.

## What was built

`2c817e2` takes away two stages from every message between replicas.

- **Whoever brings an event runs the turn** (`host/turns.go`), if none is running. A peer's reader, a finished job and the timer all do.
- **That goroutine then writes small envelopes itself,** outside the turn's lock. A `socket.Spool` beneath TLS keeps what does not fit, so it never blocks.
- Peers' sockets bypass Go's scheduler, and the timer is a `timerfd`. An ordinary system call or timer wakes `sysmon` and usually one more thread.

| | before | after |
| --- | --- | --- |
| five idle replicas and their watchdogs | 15.6% of a core, 4,680 switches a second (`a6f969f`) | 11.3%, 2,330 |
| a lone client | 1.37 / 1.98, on 2.75 cores | 1.20 / 1.81 and 1.27 / 1.94, on 2.3 |
| harrowgate.toml | 21 / 85\*; 20 / 108; 10.7 / 45 | 24 / 89\*; 16 / 59; 9.3 / 24 |
| flood.toml, a second | 343,000 | 338,000; 369,000 |

So it helps a quiet cluster, and **shows no certain gain under load,** where a turn is nearly always running already. We chose it over one thread
with its own `epoll` for peers, which would have needed a second path for TLS and for injected faults.

## Why the aims are still missed

**Idle.** The protocol has about 550 messages and 250 timer events a second. A third of the time is Go's scheduler, which wakes a second thread
whenever two sockets are ready, 15% is the sends, and 20% the turns. The watchdogs are 2 of the 11 points. `GOMAXPROCS=1` saved only about a tenth
more. To reach 5% the replicas would have to send less when nothing is written, which changes every timer of promise 5. That was not tried.

**Under load the latency follows the leader's thread.** In five runs of one workload:

| the turn is running for | 86% of the time | 88% | 90% | 90% | 95% |
| --- | --- | --- | --- | --- | --- |
| median time of a write in the leader | 4.3 | 4.7 | 8.6 | 9.3 | 29\* |

It takes 5 µs of processor time for an append, against 4.6 at `a6f969f`, and 1.2 for the same planning and applying in a loop with warm caches. So
it has room for 1.2 times the steady rate, and bursts queue. Proxies bring it down only to 79%. Its profile is flat:

| applying | deciding | sealing the frame | taking requests in | answering | handing effects over | the queue | allocating, within those |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 29% | 21% | 15% | 10% | 7% | 6% | 5% | 9% |

No function has over 7%, and the leading ones are first looks at a map, a row or a request. The other half of an append's time is outside the
session: four rounds of pollers, two at each end, each 50 to 75% busy. The replicas use 14 cores and the generator 9, and their threads spend
another half as long waiting for one.

The design that is left is to split that thread: apply on a second one, or shard the streams' rows. Both change the pure core, and neither was built.

## Designs that lost

| | runs | beside them |
| --- | --- | --- |
| a busy loop spins for 300 µs before it sleeps | 23 / 123\*; 7.8 / 23 | 22 / 87\*; 7.4 / 20 |
| that, locked to its thread | 58 / 109\*; 16 / 46 | the same |
| busy pollers locked to their threads | 38 / 134\*; 18 / 43 | 24 / 89\*; 16 / 59 |
| pollers yield every 5 ms, so that `sysmon` slows down | 34 / 229, with 30% fewer switches | 18 / 120 |
| no courier | 41 / 178 | 18 / 120 |
| turns of 128 requests in place of 1,024, with less gathering | 76 / 144\*; 196 / 1,790 | 24 / 89\*; 16 / 59 |
| 8 processors in place of 16 | 23 / 130; 25 / 90\* | 18 / 120; 24 / 89\* |
| the server's pollers go round every 0.8 or 1 ms, not 0.4 | 12 / 39; 22 / 60\*; 17 / 52\* | 16 / 59; 20 / 68\* |
| four pollers in place of six | 10.4 / 28 | 9.3 / 24 |
| 60% more threads in the generator | 11 / 33, for a core more | 9.3 / 24 |
| cached rows are found by slot, and prefetched with their requests | 10.4 / 37; 8.4 / 27; flood 280,000 | 13.6 / 79; 8.9 / 22; flood 263,000 |

The last is `0f26dd5`, and `1efdab9` removes it. In `BenchmarkAppend` it took 500,000 streams from 2.7 to 2.2 µs and 500 streams from 1.3 to 1.5.
On shipments.toml it gave 6.3 / 24 against 7.8 / 16. It is the first thing to try again on a machine that is quiet enough to judge it.

## Each mechanism taken out alone

| | without it | with it | |
| --- | --- | --- | --- |
| prefetching requests and frames, in flood.toml | 240,000\*; 267,000; 258,000 a second | 254,000\*; 369,000; 338,000 | kept |
| prefetching at all, in shipments.toml | 9.5 / 24 | 8.4 / 31 | one run; the rows' prefetch stays for its benchmark ([many-streams.md](../state/many-streams.md)) |
| huge pages | 22 / 50; 43 / 3,810; 14 / 134 | 9.3 / 24; 14 / 79; 8.4 / 27 | kept, though flood.toml showed nothing |
| the server's pollers | 16 / 72, and 1.5 cores more at the leader | 9.3 / 24 | kept |
| holding uploads to 150 MB/s | 8.8 / 26; 6.7 / 17; 12 / 30; 8.5 / 38 | 9.3 / 24; 7.4 / 20; 10.4 / 37; 8.4 / 27 | **removed** (`08f285e`); they still pass the turnstile |
| pacing checkpoints, in shipments.toml | 7.6 / 19 | 6.3 / 24 | one run, so not settled; kept |
| steps that grow to keep up the archive's rate | 12 / 30 | 10.4 / 37 | one run, too short for the archive to fall behind; kept |

The held heap and locked threads were removed before ([costs-in-the-host.md](../../measurements/costs-in-the-host.md)). **The public client's own pollers have still not had
a contest.** I ran one, found no difference, and only then saw that the generator dials for itself and never uses them.

## Checkpoints of half a million streams

With no checkpoints at all shipments.toml had 7.6 / 17, against 8.4 / 31, 7.8 / 16 and 6.3 / 24 with them, and 4.0 / 7.1 on 500 streams with equal
deliveries. So checkpoints that cost nothing would still miss the aim by twice, and incremental ones were not built. The leader's turn runs for 90% of
the time either way, at 9 µs an append. A fifth of that makes and absorbs index blocks.

## The generator collected again

Once heavy reads were always striped, the client copied every stripe that arrived before its turn. That was 56 MB/s of garbage at a third of the rate, and
the generator collected in every run: its lateness at the p99 went from 3 to 5 ms to 6 to 13. `c6f1610` reuses that memory.

## Wrong guesses

- **That readers' work on the replica's thread delayed writes.** A follower's turn has a p99 of 1 to 3 ms, and the leader, which has no readers, is the slow stage.
- **That the loop's sleeping and moving between cores made its misses.** Spinning, locked to a thread or not, saved nothing.

## Open

[The last runs](../../measurements/measurements-before-bundles.md#one-machine) were at `21a1bb2`, with writers free to move. These are not explained, and each has only a suspect.

- **Floods of 3 s fell** from 340,000 to 370,000 a second to about 260,000, between two builds half an hour apart. The suspect is the 512 KiB that one Flush
  may now decide (`0e1f212`): the backlog moves into connections' own lines, which are not prefetched. On a busy machine, a limit 16 times as high gave
  436,000 and 358,000 against 344,000 and 368,000, which settles nothing.
- **bursts.toml has a p99 of 0.7 to 7 s.** It was not profiled, and not run with writers held on the leader. In two runs of shipments.toml and one of bursts.toml the
  leader used under 2 cores, so it had probably sent its writers to proxies. Those two were twice as slow as the third.
