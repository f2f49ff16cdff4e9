# Each target of speed: what was built, and what limits it

2027-01-08

This indexes the journal by target. [docs/performance.md](../../../docs/performance.md) has the figures. *EPYC* is the 32-core VM on which the targets were set.

## The main job

| target | | roofline and profile | designs that were built | what limits it |
| --- | --- | --- | --- | --- |
| Harrowgate's append p99: twice the floor's | missed | [headroom](../../measurements/headroom.md#the-problem), [the slowest 1%](../../measurements/the-slowest-percent.md) | [one write commits](../writes/one-write-commits.md); [bundles](../writes/bundles.md); [paced turns](../writes/paced-turns.md); [fourteen ways to schedule](../../measurements/headroom.md#a-contest-within-one-run), and [fifteen more](../../measurements/fewer-threads.md#a-factorial-contest) | Load and replicas keep 25 of 32 cores busy, so each hop waits for one. The EPYC's disk [cannot hold the archive too](../../measurements/the-hosts-write-cache.md). |
| its deliveries: 10 ms more | missed | [fanout-stage](../reads/fanout-stage.md#the-roofline) | a stage of its own; resting after a message; holding before it; [yielding](../../measurements/headroom.md#each-change-taken-out-alone) | A choice. When cores are short, reads are held for up to 20 ms and yield to appends. |
| its cores: 1.5 times the floor's | missed | [work-off-the-turn](../writes/work-off-the-turn.md#the-cores-profile-and-roofline) | paced turns; [fewer wake-ups](../writes/fewer-wake-ups.md); naps that keep the processor; [shared threads, prefetching and fewer frames](../../measurements/fewer-threads.md) | The kernel alone takes the floor's 8 cores. Our own 6 are spread thinly. |
| its memory: under 1 GiB | met: 928 MiB over 55 s, and on the Xeon 968 through five failovers and 949 in an overload, in single runs | [costs-in-the-host](../../measurements/costs-in-the-host.md), [fewer-threads](../../measurements/fewer-threads.md#memory) | a heap that follows the load; no goroutine for a polled connection | The cache of frames and their garbage. A flood still reaches 1,140 MiB. Frames are not reused. |
| the leader's serial stage: 0.5 µs | missed: 0.63 for small appends, and 2.5 at Harrowgate's load | [stages-of-the-leader](../writes/stages-of-the-leader.md#the-turns-profile) | [rows and orders](../writes/rows-and-orders.md); paced turns; applying and sealing as stages | Deciding, and at lower rates the fixed cost of each turn. |
| `--tls`: 1.5 times the plain p99 | missed | [headroom](../../measurements/headroom.md#tls) | [bounded handshakes](../../measurements/the-slowest-percent.md#tls-short-jobs-and-large-entries); [newest first, and comparisons put off](../../measurements/headroom.md#crowds-of-dials) | Its 2 more cores are those that were left. |
| `--kafka`: half of Kafka's p99 | two whole minutes on tmpfs were carried, with 115 and 177 ms. That is no room to spare. | [kafka-pollers](../kafka/kafka-pollers.md#profile-and-roofline), [kafka-whole-log](../kafka/kafka-whole-log.md) | [produces as rows](../kafka/kafka-rows.md); eight pollers; connections that return to them; labelling `_all` ahead | The pollers are 75% busy, and stalls of half a second are not explained. Kafka falls behind here, so the comparison says little. |
| transactions: twice Kafka's rate, and half its commit's p99 | met for small ones. For large ones the rate is met for a second, and the p99 is missed. | [transactions](../kafka/transactions.md#like-for-like) | staging; pieces | The commit writes each byte a second time, and Kafka's answers before its markers. |
| Harrowgate's p99 is unchanged by transactions | not shown | [transactions](../kafka/transactions.md#beside-the-main-job) | | The six runs could not be audited. |
| a million small appends, under 25 ms | missed with two cores or more stolen, though the rate now holds there | [stages-of-the-leader](../writes/stages-of-the-leader.md) | rows; applying and sealing as stages; [a generator that batches](../../measurements/headroom.md#the-generator-was-the-overloads-limit) | Waits for a core, I infer. The turn and the pollers are two thirds busy. |
| a flood: 90% of the disk's ceiling | missed: 17 to 35% over 15 s on the EPYC, and 83% over 5 s on the Xeon | [what-the-disk-rewards](../../measurements/what-the-disk-rewards.md#floods-replays-and-catching-up) | one write commits; [the disk's scheduler](../storage/disk-scheduler.md) | The ceiling counts bare entries. Framing allows 86%. It is also measured for one second. The EPYC's writes had a p99 of 180 to 360 ms, I infer once [its host's cache](../../measurements/the-hosts-write-cache.md) was full. |
| a lone client: 1.25 times the floor's median | missed: 1.4 | [stages-of-the-leader](../writes/stages-of-the-leader.md#a-lone-client) | the turn runs where the event arrives; no housekeeping in it; nine other ways | Four turns on cores that have not seen their code. The extra wake-ups cost little. |
| a quarter of Kafka's p99, on one partition | met in one run | [kafka-rows](../kafka/kafka-rows.md) | | Kafka was at its limit in that run. |
| separate machines | carried, with readers level; within 1.5 times the floor in one run of three | [separate-machines](../../measurements/separate-machines.md) | [ordering by reference](../writes/ordering-by-reference.md); [gateways](../writes/gateways.md); [edges](../reads/edges.md) | Those machines' links. |

## The tail

| target | | what was built | what limits it |
| --- | --- | --- | --- |
| a handover: 50 ms | borderline: 36 to 58 | [a standby connection to the next leader](../consensus/next-in-line.md) | Every writer, and a quarter of the readers, moves at once on a machine with four cores to spare. With 1.4 cores stolen it took 95, and a kill 168. |
| a kill: 150 ms | borderline: 119 to 182 | the same; [a shorter campaign](../consensus/shorter-failovers.md) | That, and 50 ms in which the kernel closes the dead process's sockets. |
| frozen or cut off: 700 ms | met for writers, but for one cut of 791 | [silence is judged sooner](../consensus/shorter-failovers.md) | 530 ms must pass, or a hypervisor's stall would cost an election. Readers then wait for the backlog. |
| the same with `--kafka` | a freeze is met | [the watchdog](../../measurements/headroom.md#a-frozen-nodes-kafka-clients) | A node that is cut off cannot reset its clients. Producers also stay with a former leader, whose extra hop doubles their p99. |
| a slow disk: replaced in 1.5 s | met | [its own handover](../../measurements/headroom.md#a-leaders-slow-disk) | |
| the usual p99 within 2 s | missed: 1.9 and 2.2 s after a freeze and a cut in one quiet run, where it had been 4.0 and 3.0 | [windows that follow the queue](../writes/queueing-delay.md); [bundles stay whole](../writes/heaviest-first.md); [less in flight, and windows by usual rate](../writes/what-stands-in-flight.md); [readers move sooner](../reads/readers-after-a-fault.md) | Cores. The load leaves about four to work off a backlog, and with 2.6 stolen it was never made up. In these shortened runs the replica also returns in the middle of it. |
| a slow follower: 1.5 times the usual | missed on the EPYC (1.3 to 2.1), and not timed there again; met in the model | [readers choose by lag](../reads/readers-choose-by-lag.md); [writers by latency](../writes/writers-choose-by-latency.md); [a striped read backs off](../reads/readers-after-a-fault.md) | [Spikes that come with no fault too](../../measurements/mixed-workloads.md#slow-followers), in a workload that runs without pollers. They were not traced. |
| bursts: three times the steady p99 | missed | clients gather; eight pollers; readers yield | The burst is 385,000 a second from 2,000 connections. They batch only once they have queued for 10 ms, and [sooner gained nothing](../../measurements/headroom.md#wrong-guesses) at a steady load. |
| neighbours: twice their own p99 | missed: 22 against 4.7 alone, and 9 to 13 against 1.8 on the Xeon | [five windows for large writes](../writes/windows.md#importers-on-one-real-machine); [one that fills an empty path](../writes/what-stands-in-flight.md#large-writes-beside-small-ones) | One log. Even with only 1 MB in flight, which costs the importers 45%, the Xeon had 7.3. |
| overload: light writers under 100 ms | met without margin: 96 on a quiet EPYC, 125 and 162 on a starved one, and 72, 86 and 98 on the Xeon | [heaviest first](../writes/heaviest-first.md); a generator that batches; [no standing queue in flight](../writes/what-stands-in-flight.md#an-overload) | Traced on the Xeon: at the p95 about 35 ms are in flight, 20 in the front line, and 20 in sockets and pollers. |
| 100 million streams: 1.5 times | met at 10 million in one short run on the Xeon, and missed on a starved EPYC. Not measured at 100 million since it was 3.6 | [rows-found-ahead](../state/rows-found-ahead.md) | Applying quiet rows, in the leader's turn. |
| half a million streams: 1.25 times | missed: 1.17 and 1.7 on the Xeon, and 2.0 on the EPYC | [what-a-cold-row-costs](../../measurements/what-a-cold-row-costs.md) | The leader's turn. |
| replays and catching up: twice the log's rate, and half as much again of p99 | the rate is met. The p99 was 7.6 against 5 to 6 on a quiet Xeon, and 13 against about 6 on an EPYC with 2.1 cores stolen. A short catchup.toml had 5.7 against 3.3. | [reading ahead](../reads/replay-read-ahead.md); [the disk's scheduler](../storage/disk-scheduler.md); [rests, by the time of commits](../storage/pacing-replays.md) | Replays and filling at their least pace still take cores. That is inferred. |
| deep pipelines | within a tenth of the others | [a window for each client](../clients/client-window.md) | Equal windows put a shortfall on the busiest writers. |
| thousands that connect at once | missed | [handshakes take turns](../../measurements/headroom.md#crowds-of-dials) | A handshake costs both sides over a millisecond, and a new writer makes two. One that first dials a frozen node loses 200 ms. On starved cores [a storm of dials can last](../../measurements/fewer-threads.md#handshakes-on-starved-cores). |
| a nearly idle cluster | met | nothing is paced or held while it is quiet | |

## Outages and the soak

H27 and H56 have left [the known issues](../../../README.md#known-issues), as have H52 and H62. H5, H49 to H51 and most of H7 [remain](../../bugs/overload/H7-what-is-left.md).
The comparison on one partition was not timed again on the last code.
The slow growth of memory was two caches that never aged. Two soaks of 31 minutes since then [levelled off at about 85 MiB live](../../measurements/the-soak.md), and passed their audits.
