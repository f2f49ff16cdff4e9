# Harrowgate through Kafka's protocol: the pollers were the limit

2027-01-08

**The problem.** On a 32-core EPYC, `harrowgate.toml --kafka` saved 122,000 of its 150,000 a second. [kafka-rows](kafka-rows.md) blamed the leader's turn, which showed 7.2 µs an append.

**That was the wrong guess.** The leader had six pollers, and a produce took them 43 µs by the clock. With eight and no other change it saved 158,000, working off a backlog.
The turn had looked full, I infer, because an overload makes each append dearer there: the queue cuts bundles up, and more planned rows are out of the processor's cache.

**The result.** All 150,000, with a p50 / p99 of 6.2 / 24 ms and deliveries at 23 / 71, in one run of 12 s on tmpfs. The turn is 65% busy at 4.3 µs, and the pollers 71%.
The replicas take 17.6 cores and the generator 8.9. On 24 cores of a Xeon it saved 248,000 a second for 4 s, with a backlog and a p99 of 1.2 s.

The whole minute, once, at `632bea5e` and with 1.1 cores stolen: all 150,000 at 14 / 56 ms, with the turn 72% busy and 1,169 MiB a replica. **Deliveries had 59 / 2,841.**
Apache Kafka 4.4 without fsync, on the same VM's tmpfs and for only 10 s from a cold start, saved 105,000 at 6,365 / 8,204.

A second minute, at `d51bf971`, was meant to show which consumers lag. The host withheld about three cores, appends fell 5 s behind and deliveries 20, and the run was ended before its report.
With the load over, the slowest readers gained only half a second each second.

## The readers of the whole log

**The two readers of `_all` set the delivery p99.** These are single runs on tmpfs, with the p50 / p99 by group. All but the first are of `d82757a5`, which times each fetch and has the switches.

| | cores stolen | appends | readers of one stream | of `_all` |
| --- | --- | --- | --- | --- |
| a whole minute | 1.4 | 24 / 233 | 60 / 287 | 2,748 / 4,878 |
| another, in which appends fell behind twice | 1.7 | 32 / 2,996 | 74 / 3,019 | 1,887 / 6,566 |
| 16 s, with those two readers stopped for 2 s | 1.7 | 11 / 45 | 32 / 104 | 778 / 1,993 |
| the same, but they fetch before they audit, and the door reuses large buffers | 2.2 | 11 / 49 | 37 / 106 | 88 / 1,974 |

A partition has one fetch at a time, and no step of it overlaps another. A full one, of about 7.5 MB, takes 40 ms: 17 until its first byte, 9 to arrive, and in the generator 8 to unpack and 6 to audit.
I infer that the 17 are mostly the door's, which builds each record anew with its stream's name and then copies the response. That was not profiled.

So such a reader gets **170 to 200 MB/s at best, of a log that grows by 158,** and got 100 while the machine was at its slowest. A second's stall takes five or more to work off, and the next often comes first.
The last row's two changes, which were not timed apart, gave 210 to 220. Neither was kept: the first changes only the measuring client, and the second lets a stalled connection hold a buffer of the largest size.

**Wrong guesses:** that [yielding pollers](../../measurements/headroom.md) or the longer holds of polled reads cost the seconds. Readers of one stream have both, and trail the appends' p99 by 60 ms at most.
Whether yielding lengthens the 40 ms was not measured, nor why appends fell behind. The turn was 83 to 85% busy in those minutes, against 70% in the short runs.

**Not built:** labelling batches as they arrive (`broker/cursor.go`), while the client works on the last response. Hiding all 17 ms would allow 330 MB/s.

## Each change

Runs of 4 s on the EPYC, one each, with eight pollers. The switches are in `8ece06db`.

| | pollers, µs a produce | p50 / p99, ms |
| --- | --- | --- |
| all of them | 35.5 | 5.3 / 19.5 |
| without the list of successes | 38.3 | 5.8 / 20.5 |
| without prefetching each connection's memory, at the door and in the generator | 36.7 | 5.5 / 21 |
| without charging replies in steps of 4 KiB | 36.0 | 5.2 / 21 |

- **The list of successes** (`quirks/successes.go`). Receipts and sightings are read only after a failure or a new epoch, but each batch was filed in two cold maps, which a connection of many streams soon forgot unread.
  Such a connection now only lists its successes. A test compares both ways on random conversations.
- **Prefetching** gained less than I expected, and nothing in the generator: 9.2 cores with it and 9.0 without. That part, which is in `1b9c2f6b`, was removed. The kernel has 55% of the generator's time.
- **The steps** spare every poller about ten changes of two shared counters for each produce. I guessed 2 to 3 µs, and it is within the noise.
- **Eight pollers** need 16 cores. Under 14 a machine keeps three for every eight.

## Profile and roofline

`perf` of the leader in the run of 12 s, in µs of processor time for a produce.

| the pollers | 30.5 | the turn | 4.1 |
| --- | --- | --- | --- |
| one send and one receive | 11.3 | deciding | 1.1 |
| decoding, and the conversation | 4.2 | applying | 1.1 |
| checking, counting and bundling | 2.9 | drafting | 0.4 |
| the result, with its receipt | 4.7 | for each turn, and the rest | 1.5 |
| rounds, locks, and the rest | 7.4 | | |

So eight pollers allow about 210,000 a second and the turn about 230,000, before larger batches help either. The system calls alone would allow 700,000.
The machine's 32 cores run out first, near 180,000 if nothing batches more. Allocation is a thirteenth of the leader, so using requests' buffers again was not built.
