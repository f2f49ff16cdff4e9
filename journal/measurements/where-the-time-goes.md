# Where the time goes at Harrowgate's load

**Current.** With 2 ms syncs on a quiet host an append takes 6.7 to 6.9 ms, and the slowest 1% take 11.2 to 11.6. That is 1.6 and 2.2 times the floor's. Three fifths of it is replication with its one sync, and the rest is hand-offs.
With five cores withheld the slowest 1% take 0.2 to 8 s.

## With one sync for a commit

2027-01-10. Whole, audited minutes of `tideline bench workloads/harrowgate.toml --dir /dev/shm --sync-ms 2`: five replicas and the load on one 32-core EPYC VM that ran nothing else.
*Before* is 122d1224 with only that flag added, and *after* is `627a269e`. They ran in this order, and the floor ran for 8 s after each. Cores withheld are those of the measured minute, by the report. Waits are in ms.

| run | saved a second | append p50 / p99 / p99.9 | delivery p50 / p99 | the floor's p50 / p99 | replicas' cores | cores withheld |
| --- | --- | --- | --- | --- | --- | --- |
| before | 152,114 | 21.2 / 156 / 1,037 | 30.5 / 209 | 4.6 / 10.3 | 14.5 | 2.0 |
| after | 150,498 | 41.6 / 8,213 / 11,485 | 63.2 / 8,241 | 4.3 / 6.3 | 13.5 | 5.5 |
| before | 149,989 | 19.8 / 82.6 / 120 | 27.0 / 121 | 4.2 / 5.0 | 13.3 | 3.2 |
| after | 149,992 | 27.1 / 216 / 346 | 41.6 / 272 | 4.8 / 9.2 | 13.3 | 5.2 |
| before | 149,943 | 15.2 / 47.7 / 72.3 | 20.7 / 68.6 | 4.2 / 5.1 | 13.6 | 0.8 |
| after | 150,079 | **6.7 / 11.2 / 14.6** | 11.3 / 26.9 | 4.3 / 5.2 | 14.1 | 0.0 |
| after, `8e720e67` on another VM | 149,986 | **6.9 / 11.6 / 16.0** | 12.2 / 27.4 | 4.3 / 5.2 | 14.3 | 0.1 |

Only the last three runs count by the rule of under one core withheld, which asks for three of each. The goal of half the earlier median is met. That of half the earlier p99 is met against this set's 47.7,
and missed against the quieter 20.2 below. **Over the three pairs the median p99 is worse after than before: 216 against 83.** The later code lost more cores in both starved pairs,
so these runs neither show nor rule out that it does worse under starvation. No run had an election.

### An append's phases

The nodes' figures are means over 40 s of a run, from `tideline_append_stage_wait_seconds_total`. The last phase is what they leave of the median, so it is rough, and it means nothing in a starved run.

| phase, ms | before, 0.8 withheld | **after, 0.0** | share | after, 5.2 | after, 5.5 |
| --- | --- | --- | --- | --- | --- |
| The generator is late (median) | 0.4 | 0.3 | 4% | 0.9 | 1.4 |
| From the leader's door into a frame | 2.2 | 1.2 | 18% | 9.4 | 36.4 |
| **From there until it commits** | 11.9 | **4.1** | **61%** | 16.6 | 25.8 |
| Sockets, the reply and the client | 0.7 | 1.1 | 16% | | |
| **The typical append; the slowest 1%** | 15.2; 47.7 | **6.7; 11.2** | | 27.1; 216 | 41.6; 8,213 |

The other quiet run had 1.2 and 4.2 for the middle phases. The third phase is one write, whose p99 is 2.8, and the way to the slowest follower and back. [The rest of the wait](the-rest-of-the-wait.md#the-roofline) has each hop, and puts the limit at 3 ms.

### What the machine does

The same 40 s of the first quiet run. The first three columns are cores, and *queued* is threads that could run and had none. The others are stages' time at work over all of their threads, from `tideline_stage_busy_seconds_total`.

| | computing | in the kernel | queued | pollers | the turn | writing the log | anchoring | sealing | fan-out |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the leader | 2.6 | 3.0 | 2.6 | 3.9 | 0.44 | 2.6 | 2.5 | 0.10 | 0 |
| each follower | 1.1 to 1.2 | 0.9 to 1.0 | 1.6 to 1.9 | 1.0 to 1.2 | 0.35 to 0.40 | 2.6 | 2.4 | 0.10 | 0.26 to 0.28 |
| the generator | 6.0 | 4.4 | 6.7 | | | | | | |
| the whole VM | 12.5 | 10.7 | | | | | | | |

Sealing fell from 0.95 to 0.10, and no stage that takes turns is half busy. Seven cores are idle on average, while 16 threads are queued. The replicas' cores did not fall.
With 5.2 and 5.5 cores withheld, 44 and 48 threads were queued and the followers' turns were 0.56 to 0.73 busy. The wait at the leader's door grew most, by 8 and 30 times.

### What follows

No single wait is left to remove: beside the sync there are about 4.7 ms in many small hops. The larger fault is the lack of room, since losing a sixth of the machine multiplies the p99 by 20 or more.
Fewer cores for each append and delivery would help both. Old and new code should also be compared under the same, imposed starvation.

## Earlier, when a commit waited for its seal

An append took 15 ms, and the slowest 1% took 20. That was 3.5 and 3.9 times the floor's, and three quarters of it was waiting for seals that take turns. Each replica peaked at 830 to 940 MiB, or up to 1,020 when starved.

2027-01-10. Whole, audited minutes of `tideline bench workloads/harrowgate.toml --dir /dev/shm --sync-ms 2`: five replicas and the load on one 32-core EPYC VM that ran nothing else.
Separate machines were not used. *Before* is 122d1224 with only that flag added. *After* has the first half of that day's fixes. They ran in turn, and the floor ran for 12 s after each with the same delay.

| run | saved a second | append p50 / p99 / p99.9, ms | delivery p50 / p99 | the floor's p50 / p99 | replicas' cores | cores withheld by the host |
| --- | --- | --- | --- | --- | --- | --- |
| before | 150,281 | 17.6 / 58.9 / 146 | 24.5 / 98.0 | 4.4 / 5.3 | 14.8 | 0.7 |
| after | 149,958 | 15.1 / 20.7 / 25.1 | 20.3 / 31.0 | 4.3 / 5.2 | 14.0 | 0.3 |
| before | 149,983 | 15.0 / 20.2 / 24.7 | 20.0 / 30.5 | 4.4 / 5.2 | 14.0 | 0.3 |
| after | 149,904 | 14.9 / 19.8 / 24.4 | 19.6 / 30.5 | 4.3 / 5.1 | 14.2 | 0.1 |
| before | 150,020 | 14.8 / 20.2 / 25.1 | 19.7 / 30.7 | 4.5 / 5.5 | 14.0 | 0.2 |
| after | 150,036 | 18.1 / 30.7 / 39.9 | 24.9 / 48.0 | 4.4 / 5.4 | 13.7 | 2.0 |

A second set, with all of that day's fixes, met a busier host. Every audit passed, and every run saved 149,000 to 152,000 a second.

| run | append p50 / p99, ms | delivery p99 | the floor's p50 / p99 | replicas' cores | cores withheld |
| --- | --- | --- | --- | --- | --- |
| before | 58 / 2,978 | 3,019 | 9.2 / 45 | 14.7 | 4.0 |
| after | 167 / 13,689 | 13,713 | 4.4 / 5.3 | 13.2 | 6.4 |
| before | 27.6 / 96 | 132 | 4.5 / 8.3 | 13.5 | 4.1 |
| after | 243 / 21,643 | 21,660 | 4.5 / 5.4 | 13.5 | 6.6 |
| before | 17.1 / 27.6 | 42.4 | 4.3 / 5.1 | 14.2 | 0.8 |
| after | 15.5 / 22.8 | 35.2 | 4.5 / 6.8 | 14.3 | 0.2 |

The one quiet pair shows no cost. The starved runs cannot be compared, since the later code lost more cores each time. So they do not rule out that it does worse under starvation.
They do show how little room there is: with a fifth of the machine withheld, the slowest 1% wait for many seconds.

### The limit

An append needs one sync of 2 ms on a majority, which may overlap with others, and two round trips on loopback: **about 2.3 ms.** The floor sends and syncs the same bytes with no protocol. It keeps one write in flight,
so an append waits for half of the one before its own, and it gathers for a while: 4.3 ms, with a p99 of 5.2. It uses 6.8 cores.

### An append's phases

From the fourth run. The nodes' figures are means over 40 s of it, from `tideline_append_stage_wait_seconds_total`.

| phase | ms | share | what it waits for |
| --- | --- | --- | --- |
| The generator is late (median; its p99 is 1.8) | 0.3 | 2% | a core |
| From the leader's door into a frame | 1.8 | 12% | the poller's round, the turn, and the gathering of a frame |
| **From there until a majority has sealed it** | **11.4** | **76%** | its write (p99 2.8), the rest of the seal that is under way, and then its own seal of two syncs |
| Sockets, the reply and the client (by subtraction) | 1.4 | 9% | cores |
| **The typical append; the slowest 1%** | **14.9; 19.8** | | |

### What the machine does

The same 40 s, in cores. *Queued* is threads that could run and had no core, from `/proc/PID/task/*/schedstat`. The last three columns are the share of the time for which a stage is at work, and 1.86 means that about two writes are in flight.

| | computing | in the kernel, mostly sending | queued | writing the log | sealing | the turn |
| --- | --- | --- | --- | --- | --- | --- |
| the leader | 2.3 | 2.9 | 2.9 | 1.86 | 0.89 | 0.31 |
| each follower | 1.1 | 1.1 | 2.5 to 2.7 | 1.86 | **0.95 to 0.96** | 0.35 to 0.36 |
| the generator | 6.3 | 4.8 | 8.4 | | | |
| the whole VM | 12.7 | 11.7 | | | | |

Six cores are idle on average, and yet 21 threads are queued. So work comes in bursts that exceed the machine: I infer that each commit releases about 700 appends and their deliveries at once.

### Why the last are last

- **In a quiet run, by one seal.** The p99 is 4.9 ms above the median, and a seal takes about 5. An append that lands just after a seal has begun waits for all of it. That is inferred from those two figures, and was not traced.
- **With two cores withheld,** the queued threads rose from 21 to 30, and every phase grew: the leader's queue to 2.6 ms, and the disks' to 12.8.
- **The first run** had writes with a p99 of 23 ms and uploads that took nearly three times as long, with little withheld. It was the first to touch that VM's memory, which is the likely cause. It was not traced.

### What follows

The machines mostly wait, so the way that they coordinate comes first. A commit that needs one sync, or a second that is pipelined, takes up to 8 ms from the third phase.
The other three phases add up to 3.5 ms, which with one sync is still above the floor's median. Those are waits for cores and hand-offs, and they come next.
