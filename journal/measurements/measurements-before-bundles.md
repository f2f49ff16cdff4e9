# Measurements before bundles

This was the page on performance at `c9658bc`, with the figures from the pages on leadership and sizing. "The present code" is that of its day.

**A good set of separate machines carried Harrowgate's 150,000 appends a second with the floor's p99, but missed the targets for the median and for deliveries.
A poor set collapsed under it. On one machine the latency was about twice what it was at `a6f969f`, and bursts caused queues of seconds.**

**No figure is of the present code, and [the next section](#what-the-fixes-cost) has the latest.** All other figures predate the [second](../bugs/recovery/L5-damage-to-the-last-write.md) and [third](../bugs/recovery/L6-backup-copied-over-the-files.md) syncs in each flush, the
[anchor](../../docs/recovery.md#the-anchor), and the removal of the [Go client's pollers](../bugs/overload/H6-client-pollers.md), which the load generator never used. A log of 2 TB and 1,000 machines
have never been tried. The commits between a6f969f and 351f09f were folded into the latter, so git does not know some IDs that these documents cite.

Every figure has fsync on. [benchmark.md](../../docs/benchmark.md) defines them. Latencies are in ms. Most runs are much shorter than the
workload's 60 s, and follow a warm-up of 3 to 6 s. The *floor* is a program that sends the same bytes by the same route, with no protocol.
[The journal](measurements-before-proxies.md) has the figures of the former write path, including fan-out, replay and TLS, which have not
been measured again. [sizing.md](../../docs/sizing.md) has simulated ones.

## What the fixes cost

Between `8a85178` and `8e4ef55` a flush went from one sync to four: the log's, [a second](../bugs/recovery/L5-damage-to-the-last-write.md), the directory's and the anchor's.
These are three runs of each commit, in turn, of `tideline bench` on one 32-core VM whose fsync takes 0.3 ms. The workload is harrowgate.toml with `rate` and `seconds` lowered. Every audit passed.

| | before, `8a85178` | after |
| --- | --- | --- |
| 50,000 a second for 10 s: append p99 | 43, 21, 8.8 | 35, 25, 14 at `8e4ef55` |
| the p99 of a majority's writes in those runs | 8, 5.7, 2.8 | 11, 11, 4 |
| 150,000 a second for 15 s: appends saved a second | 121,000, 125,000, 150,000 | 131,000, 112,000, 131,000 at `373dcb2`, with two syncs |
| append p99 in those runs | 15,600, 12,700, 117 | 6,400, 17,100, 5,500 |

So a write takes 1.4 to 2 times as long. The host's noise is as large as any change in the append p99, and a disk with slower syncs will show more. **That machine did not carry
the full rate** in five of the six runs.

Later fixes are not in these figures. Each one's cost is in its file in the [journal](..). The chief ones are [frames fetched again after a snapshot](../bugs/recovery/L22-reverted-with-its-memory.md#snapshots-votes-and-loans),
[a signature beside each archived object](../bugs/archive/W11-what-only-the-archive-knows.md#a-consistent-rewrite-with-every-disk-lost), [three more syncs on a disk too full to rename](../bugs/recovery/L6-backup-copied-over-the-files.md#too-full-to-rename),
[a handover after a deposal](../bugs/overload/H7-a-slow-leader-wins-again.md), and [Kafka batches that fail as unknown](../bugs/kafka/W12-late-copy-of-a-renumbered-batch.md#the-second-review).

The fixes since `ae7ce19` add no sync to a flush of frames. Those from `e42393b` to `d1f7b34` were measured in the same way, at 50,000 a second for 10 s. Every audit passed.

| | before, `e42393b` | after, `d1f7b34` |
| --- | --- | --- |
| append p50 | 48, 251, 21 | 22, 16, 7.6 |
| append p99 | 1,260, 4,790, 59 | 63, 44, 20 |
| the leader's cores | 1.3, 2.1, 3.2 | 3.2, 3.2, 3.2 |

That shows no cost, and no gain either: the VM waited 38 to 194 core-seconds for its host in each run, and longer in those of `e42393b`. The workload has no fault, Kafka client or condition.
These are the chief costs of the fixes since `ae7ce19`:

| fix | cost |
| --- | --- |
| [`found` compares all of a survivor's frames](../bugs/recovery/L22-reverted-with-its-memory.md#a-seed-was-planted-over-the-other-side-of-a-fork) | It takes as long as reading that disk. Seed version 5 has eight bytes for each frame that is not archived. |
| [A forced restart joins only what it can show to be one log](../bugs/archive/L28-two-sides-joined.md) | Sound survivors can need `--trust-unchecked`, and `--despite-damage` does not do instead. So can a [frame that only the archive has](../bugs/archive/L43-a-spare-frame-of-the-other-side.md). With two survivors and an archive, what is not archived is read twice as often. |
| [A relay's snapshot gives way to a replica](../bugs/reads/S16-a-relay-kept-news-from-a-follower.md) | A relay's transfer that has taken over 20 s starts again if a replica needs a newer state. |
| [No upload replaces frames that were given up](../bugs/archive/L36-an-upload-replaced-what-was-given-up.md) | Archiving stops until the operator moves that object. |
| [Votes in the anchor](../bugs/recovery/L51-a-forgotten-vote.md) | One more sync for each vote. A replica whose anchor's device is hung does not vote. |
| [A forced restart finds a young cluster's archive](../bugs/archive/L49-a-young-clusters-archive.md) | With an archive and no checkpoint, the survivors' logs are read once more. |
| [No upload beside the other side of a fork](../bugs/archive/L60-uploads-beside-the-other-side.md) | A forced restart reads two more objects for each hole in the archive. |
| [A mended hole is soon read again](../bugs/archive/H45-a-mended-hole-stayed-for-an-hour.md) | A reader that keeps asking for lost entries has a stand-in for their index block made anew every 30 s. |
| [A replaced machine counts as lost](../bugs/recovery/L37-a-replaced-machine-restarts.md) | If it is the one that is kept, it is rebuilt first. |
| [The unit does not restart a replaced machine](../bugs/recovery/H61-the-unit-restarted-a-replaced-machine.md) | Nor one that was reverted with its memory, which stays down until an operator starts it. |
| [A displaced run does not resume unconfirmed](../bugs/recovery/L39-a-displaced-run-resumes.md) | A sound replica can be doubted in error, and a bare majority that needs it then waits. |
| [Kafka clients with other habits](../bugs/kafka/W12-late-copy-of-a-renumbered-batch.md#clients-with-other-habits) | But for Java and franz-go, the door walks each saved batch once more, and keeps up to 3.4 KB for each partition of a connection. More batches fail as unknown when an epoch is raised. A forgotten producer that is not one of those, or librdkafka, waits 250 ms. |
| [Kafka records that are dated anew](../bugs/kafka/W12-late-copy-of-a-renumbered-batch.md#records-that-are-dated-anew-in-other-batches) | But for Java, librdkafka and franz-go, the first five batches of a later epoch go to the leader twice, and the door reads up to 15 batches back for each. One that repeats its saved values in their order can fail a send for each of them. Any producer's connection leaves the shared poller once it has raised its epoch. At a node of e42393b under a newer leader, far more of those batches fail as unknown until it is upgraded. |
| [Kafka batches that cannot be compared](../bugs/recovery/H43-a-comparison-that-cannot-read.md) | While such a producer's last batches cannot be read, as from an archive that is down, five of its batches fail as unknown for each that is saved. |
| [Forgotten Kafka producers that start again](../bugs/kafka/W30-a-late-copy-after-a-purge.md) | About 2 MB of memory. One that purges, and then dates a batch no later than its old ones, can have that fail as unknown. |
| [The same, under a leader that has restarted](../bugs/kafka/W31-a-leader-without-the-tombstone.md) | About 2 MB more. An old producer's first late event in a partition takes a second trip to the leader on each connection. Seldom it must be sent again, for which default franz-go takes 5 s. |
| [Dating a Kafka connection](../bugs/kafka/W16-dated-by-its-first-request.md) | A new connection waits for one turn of its replica before it is let in, and is closed if that takes 30 s. |
| [Both copies of an upgraded log's state](../bugs/storage/W20-upgraded-states-differ.md#states-that-differ-are-both-kept) | In a log that a6f969f began, the archive grows by up to about a 64th more. An edit to a state's clients, producers, topics or groups can be reported there as `UNUSED`, and not as `DAMAGE`. That state is still never used. |
| [Reminders of what a reverted machine has forgotten](../bugs/recovery/W24-a-revert-between-two-pulses.md) | About 30 bytes in each envelope between members, and 256 KB of memory. [Their digests](../bugs/recovery/W47-a-stamp-used-twice.md) add five bytes a stamp, a few stamps, 512 KB and a second encoding of each envelope's fields. A linearizable read can wait for the commit of frames that its confirming followers have already acknowledged. |
| [Nonces in a relay's requests](../bugs/recovery/L56-a-reverted-relay.md) | About 3 bytes in each write that a relay or gateway forwards, and 5 in each query for a linearizable read. The same for a follower that has passed one to a leader of an earlier release, until it restarts. |
| [Conditions under a named ID](../bugs/writes/W53-three-ways-past-a-failed-condition.md) | Conditional appends to one stream go one for each round trip. |
| [kafkajs's numbers are not reused at once](../bugs/kafka/W51-a-number-reused-before-its-retry.md) | With eight overlapping sends and killed nodes, about 30 times as many sends fail, and some producers stay stuck. |
| [Dated requests of the Go client](../bugs/kafka/L58-a-reverted-client.md) | About 4 bytes in each request and reply. |
| [Shares of the disk](../bugs/security/S6-quotas-add-up.md#one-user-filled-the-disks) | With security and no retention, a lone user is refused up to 16 GiB early, and is charged for the ends of files that it leaves unused. A disk with room for fewer than 512 segments is measured every second. A leader with the smallest disk is replaced only once that is full, and refuses everybody for about a second. While a user is refused, each replica hands over once in ten minutes. |
| [A relay with smaller files](../bugs/storage/H35-a-relay-with-smaller-files.md) | If it is full or has a short log, it waits for an allocation each time that it has written a file's worth. |
| [Places for modest users](../bugs/security/S6-quotas-add-up.md#ten-users-took-all-connections) | Users with many connections together get 19,375 of 20,000. |
| [Fewer frames beside a large state](../bugs/security/S6-quotas-add-up.md#the-frames-that-are-kept-for-a-follower) | With a state of over 96 MiB, a follower that joins needs another snapshot if the log grows by 576 MiB during the first. |
| [Large frames go to a peer in pieces](../bugs/security/S6-quotas-add-up.md#where-the-wait-goes) | More system calls without TLS. |
| [Full disks](../bugs/storage/H1-full-disks.md#a-state-that-outgrew-that-reserve-or-had-none) | With `retain_mb`, each checkpoint file is 1 MiB and an eighth larger than the state. A follower with a short log catches up no faster than it allocates files, and holds up to 32 MiB meanwhile. A full one, or a full relay, is sent the state up to once in 20 s. |
| [A margin in the race with a leader](../bugs/consensus/H39-a-long-append-deposes-a-sound-leader.md) | While a message of over 1 MiB is slow to reach them, followers send half as much ballast again, and keep a leader whose links are over a third as fast as theirs. |
| [Full links](../bugs/overload/H7-full-links.md) | In an overload an append can be refused after half of its timeout. If the way to the same leader becomes over 200 ms longer, a heavy writer is [slow for a few round trips, or for up to 20 s if the delay varies](../bugs/reads/H27-a-longer-way.md). |
| [Catching up without repairs](../bugs/overload/H7-catching-up-by-repairs.md) | After three repairs in a row, a follower's whole backlog is sent in full frames. So are the next 256 frames, once most small ones have needed a repair. |

## Separate machines

Five 8-core VMs hold the replicas, eight 4-core VMs are three relays and five [gateways](../../docs/relays.md), and ten more make the load. A VM's traffic passes
through a tunnel in software, which carries 450 to 600 MB/s in and out together. Every audit passed.

**harrowgate.toml** on a good set, in turn with the floor, whose runs took 8 to 20 s. The floor's figures are the median of its ten load machines. The code is that of
"Allow a relay its extra hop when readers compare nodes" on `2c817e2`, except that the first run lacked that change.

| | 8 s | the whole 60 s | 20 s | target |
| --- | --- | --- | --- | --- |
| appends a second | all | all | all | all 150,000 |
| append p50 | 15.1 | **15.9** | 15.2 | 1.5 times the floor's |
| the floor's | 9.4 | 8.9 | 8.5 | |
| append p99 | 34 | **38** | 32 | twice the floor's |
| the floor's | 46 | 38 | 32 | |
| delivery p99, readers of one stream | 101 | 101 | **123** | the append's, and 50 more |
| delivery p99, the two readers of everything | 112 | 147 | **158** | the same |

So the p99 is the floor's, and **the median is 1.6 to 1.8 times the floor's.** The readers of everything keep up, which the floor's did not, but
**the delivery p99 is 70 to 125 ms above the append's.** Its median is 30 ms. Its tail was not traced; hosts took up to a third of one follower's processors, and an append
can do without the slowest node while a reader cannot. With eight relays and no gateways, one run had an append p50 and p99 of 24 and 77, and deliveries of 134 and 211.

**On a poor set it collapsed.** There the floor had a p50 of 19 and a p99 of 740, and still carried all its appends. Tideline at `292d1e6` saved 54,000 a second over the whole 60 s. Its waits grew past a
minute, 129,325 appends were refused and 66,082 unknown, and there was no election. The 5,000 clients held 19,700 connections, against 6,800 in the 20 s run above, so their search for a faster node probably adds to an overload. That was not
traced. It is the only run of that commit. The simulator shows no regression since `2c817e2`: with `--profile vms --set network.stack_mb_s=480` the later code saves 86,000 to 102,000 a second,
and the earlier 47,000 to 72,000. Earlier code also fell seconds behind on another poor set, with gateways and without.

On the good set, followers take in 185 MB/s and send 140 to 400. No replica used more than 1.9 cores or 850 MiB in the 5 s that were sampled.
[The journal](../decisions/writes/gateways.md) has the arithmetic, and [the figures before gateways](measurements-before-gateways.md), which include the Kafka door and slow machines. Those have not been measured again.

Single runs of 5 to 8 s on the good set. Cells are the append p50 and p99.

| | Tideline | the floor |
| --- | --- | --- |
| five replicas alone, with the readers: 75,000 a second | 18, 106 | |
| 90,000 | **falls behind** | 14, 113 |
| producers alone, two gateways: 190,000 | 14, 27 | |
| 270,000 | 88, 3,880 | |
| producers alone, eight gateways: 270,000 | 26, 929, from a slow start; 45 in its last second | 8.6, 26 at 300,000 |
| 320,000 | 20, 115; one follower lagged | 13, 161 at 420,000 |

The rate grows with gateways, but **neither case was shown to reach 90% of the floor's.** They reached 83% and 76% of rates that the floor held, which may not be its highest.

With the leader frozen for 3 s at 100,000 a second, the longest pause at any client was 894 ms. At one load machine the append p99 was over 1 s for two seconds and normal in the next. No relay needed
a snapshot, and no delivery took over 1.7 s. Replicas peaked at 1,016 MiB.

## One machine

A shared 32-core AMD EPYC VM runs five replicas and the load, at `21a1bb2`. **Nearly every target is missed.** Runs lasted 6 to 8 s after a warm-up of 4 s,
with `retain_mb = 500`; flood.toml and deep-pipelines.toml ran whole, and the lone client for 2 s. Every audit passed. Cells are the append p50 / p99, the
worst is in bold, and a star marks a run in which the host withheld much processor time.

| | runs | beside them | target | |
| --- | --- | --- | --- | --- |
| harrowgate.toml | **1,790 / 8,190**\*; 10.8 / 24.5; 9.5 / 23.6 | the floor: 2.2 / 24\*; 1.9 / 2.6; 1.7 / 2.7. `a6f969f`: 5.1 / 9.8 | twice the floor's p99 | missed: 9 times |
| its replicas' cores | 14.6; 14.5 in the last two | the floor: 8.0; 7.7. `a6f969f`: 14.0 | 1.5 times | missed: 1.9 times |
| its delivery p99 | **8,210**\*; 45; 44 | `a6f969f`: 46 | 25 | missed |
| bursts.toml | **352 / 7,090**\*; 267 / 3,380; 60 / 718 | `a6f969f`, on another VM: 20 / 321\* | a p99 of 10 | missed |
| shipments.toml | **15 / 44**; 13 / 31; 6.3 / 17 | on 500 streams: 5.9 / 13, or with equal deliveries 3.8 / 6.5 | 1.25 times | missed: 3.3 times |
| flood.toml, one run | 158,000 a second, or 810 MB/s in all | five writers of fresh blocks for 15 s: 1,134 MB/s | 90% | missed: 71% |
| deep-pipelines.toml, one run\* | the deep producers' p99 is 744 | the others': 604. Normal again 1.7 s after a fault, at worst. | as fast as the others | 1.2 times; it was 10 |
| a lone client, 300 a second | **1.7 / 2.6**; 1.6 / 3.3 | the floor: 1.0 / 1.5; 0.8 / 1.2 | 1.5 times | missed: 1.7 to 2 times |
| five idle replicas | 12.5% of a core, and 33 MiB each | `a6f969f`: 15.6%, on another VM | 5%, and memory that follows the load | only the memory is met |

**harrowgate.toml still has about twice the latency that it had at `a6f969f`, and bursts.toml is worse than it was.** The first run of harrowgate.toml was the
first on a new VM, whose memory is slow to touch for the first time. It saved only 114,000 a second. In deep-pipelines.toml one replica reached 1,048 MiB.

The leader's thread is the limit. It takes 5 µs for an append, and so has room for only 1.2 times Harrowgate's rate. A burst therefore queues.
[The journal](../decisions/writes/fewer-wake-ups.md) has its profile, the idle cluster's, and the designs that were tried. Other journals have
[the proxies' cost](one-machine-regression.md) and [readers that are behind](../decisions/reads/readers-that-keep-up.md). neighbours.toml, backfill.toml
and failover.toml were not part of this set of runs.

The two comparisons below were made on the former write path.

## Against NATS JetStream

NATS 2.15.3 and Tideline at `ebfd2cd` took turns on the one machine, under the same generator. Both had five replicas and
synced before every reply. NATS's stream was read back and audited too.

| | Tideline | NATS JetStream |
| --- | --- | --- |
| flood of 6 s, entries a second | 199,899; 208,578; 164,083 | 42,416; 50,416; 38,083 |
| its append p99 | 184; 205; 312 ms | 539; 426; 585 ms |
| longest pause, leader killed | 143; 55; 98 ms | 5,700; 6,654; 6,346 ms |
| longest pause, leader frozen | 694; 685; 685 ms | 4,121; 7,722; 4,269 ms |

That is 4.1 to 4.7 times the rate, where the target is 3. Tideline took `flood.toml`'s 500 streams one entry at a time, with
retries made safe. NATS had one stream, atomic batches of 500, no message IDs, and clients connected to its leader
([the other settings tried](against-nats.md)). The disk was slow that hour. On a better day, with another
client, NATS took 69,000 a second from this machine, and Tideline's best here is 3.0 times that.

The pauses are those of 40 clients that each append one entry after another, measured while the machine had other work.
NATS's are its election timeout of 4 to 9 s, which has no setting.

    LENGTH=6 WAYS=atomic-500 compare/nats/run

## Against Apache Kafka

Kafka 4.4.0 and Tideline took turns under the same client, `tideline bench --kafka`: 40 idempotent producers of 1 KiB
records into one partition, with five replicas, `acks=all` and `min.insync.replicas=3`. Kafka had
[these settings](../../compare/kafka/kafka.properties), and a controller of its own that was never killed. Tideline always
syncs. The worst run is in bold.

| the one machine, at `5845e20` | Tideline | Kafka, no fsync | Kafka, fsync on every batch |
| --- | --- | --- | --- |
| records a second, with 20,000 unanswered | no figure: see below | 347,762; **334,959**; 367,590 | 54,304; **47,779**; 50,977 |
| append p99 at 150,000 a second, ms | 6.6; **7.5**; 6.0 | **51.9**; 48.6; 40.0 | 650; **765**; 643 |
| delivery p99 there, ms | 8.4; **9.4**; 7.7 | **60.1**; 49.6; 41.4 | 661; **784**; 654 |
| longest pause when the leader is killed, ms | 74; **91**; 81 | 797; **798**; 653 | **1,152**; 733; 984 |

Tideline with fsync beat Kafka without it in waits and in the pause. **That it does so in rate is likely, and not shown.**
Its three runs took 653,000, 630,000 and 552,000 records in their last second, but their audits did not finish, so they
do not count. The script then allowed 9 s for an audit and kept 6 GB, and those runs wrote about that much; it did not
keep the reason. With 16 s and 10 GB, on a like machine that had other work, three runs passed, at 440,771, 163,054 and
246,204. [The audited floods](measurements-before-proxies.md#through-the-kafka-door), over 500 partitions of the one order, were all faster than Kafka's best.

At `59f2001` the rate alone was run again on this machine, and passed its audit both times: 205,723 and 211,747. Kafka
without fsync then gave 66,607 in one run. The host was noisy, and every run swung at least threefold from second to second:
Tideline from 47,000 to 515,000, and Kafka from 63,000 to 279,000. So these settle nothing either.

| five 8-core VMs and one for the load, **one run** | Tideline | Kafka, no fsync | Kafka, fsync on every batch |
| --- | --- | --- | --- |
| records a second, with 20,000 unanswered | 207,200 | 93,900 | 81,600 |
| append p99 at 150,000 a second | 19.3 ms | fell behind, at about 80,000 | fell behind, at about 90,000 |
| longest pause when the leader is killed | 115 ms | 488 ms | 496 ms |

That run was made shortly before `f87d0fb`. Those VMs' network gives one connection about 200 MB/s, which hurts a follower
that fetches and then waits more than one that is sent a stream. A better network would narrow the gap.

Kafka's rate depends on its batches, which grow with what is unanswered: with fsync it did reach 150,000 once it was 0.6 s
behind. Smaller fetches by its followers, and one request in flight in place of five, did not raise it.

    compare/kafka/run install && compare/kafka/run

## To repeat

    make build
    sed 's/^seconds = 60/seconds = 20/' workloads/harrowgate.toml > h.toml && bin/tideline bench h.toml
    sed 's/^seconds = 15/seconds = 6/' workloads/flood.toml > f.toml && bin/tideline bench f.toml
    bin/tideline bench workloads/catchup.toml
    bin/tideline bench workloads/replay.toml
    bin/tideline bench workloads/fanout.toml --addr server1:7100 --meet load1:7000 --part 1/32    # and so on, with 32 relays

## Slow leaders and overload on real machines

This and the next two sections predate 351f09f, and so the added syncs and the anchor.
Five 8-core VMs, with three more for the load. These are single runs, and their logs outgrew what was retained, so they were not audited.

| | |
| --- | --- |
| the leader loses 2% or 5% of what it sends, at 50,000 appends a second | a new leader after 1.6 s |
| the leader is capped at 300 Mbit/s | after 1.4 s |
| 2,000 producers offer 720,000 appends a second for a minute; they reach about 300,000 when 340,000 are offered | no election. 260,000 to 305,000 a second from 24 s on, but only about 150,000 in the first 15 s |

On one machine, a follower whose large packets were all dropped set off no election in 30 s, and no append paused for 300 ms.

## Pauses and overload on one machine

Five replicas and Harrowgate's load on one 32-core VM at `ed42d2d`, four runs of 22 s with all four faults in each. Every audit passed. **All the targets
are missed.** The machine saved only 122,000 to 134,000 of the 150,000 appends a second, so a producer's pause includes its wait behind a backlog.
A consumer's pause is nearer to the time without a leader.

| the leader | target | unluckiest producer | unluckiest consumer |
| --- | ---: | ---: | ---: |
| hands over | 25 ms | 147 to 188 ms, and once 1.8 s | 154 to 626 ms |
| is killed | 150 ms | 214 to 455 ms, and once 2.8 s | 217 to 462 ms |
| is frozen | 750 ms | 2.2 to 2.4 s | 785 to 874 ms |
| is cut off | 750 ms | 2.1 to 3.1 s | 822 to 953 ms |

With no readers the same machine saved 217,000 appends a second when 400,000 were offered for 10 s. Offered 800,000 for a minute, it had no
election, but saved only 138,000 a second. Nothing has been tried against these misses.

## Between real sites

Five 2-core VMs in three sites (two, two and one), with 10 ms of jitter, 0.5% loss, packets of up to 60,000 bytes and
`round_trip_ms` set. One run each, and every audit that finished passed. The load was 2,000 appends of 1 KB a second, from 200 producers
in one site.

| round trip | 30 ms | 80 ms | 150 ms |
| --- | ---: | ---: | ---: |
| elections in five minutes, and replicas that distrusted the leader | 0 | 0 | 0 |
| append p50 and p99 | 44, 136 ms | 183, 339 ms | 164, 294 ms |
| longest pause as each site in turn is cut off for 9 s | 1.2 s | 1.7 s | 2.4 s |
| longest pause in ten restarts of everything, with the 1 s for which all were down | 2.7 s | 3.3 s | 4.4 s |
| a flood, in appends a second | 73,000 | 34,000 | 23,000 |
| one bare TCP connection between two sites (BBR) | 67 MB/s | 28 MB/s | 15 MB/s |

At 80 ms the leader was not in the producers' site. A flood is limited by what TCP carries, since the log's own window of 16 MiB
would allow over 100,000 a second at 150 ms. Its p99 was 2.6 to 8.4 s, with 30,000 appends waiting.

## How far the model was from real machines

Both the real and the simulated figures here predate the [second sync](../bugs/recovery/L5-damage-to-the-last-write.md), so the simulator now gives others.
The real runs were single runs of 8 to 12 s on two sets of shared virtual machines, in January 2027. The `vms` profile was
**fitted to these same figures,** so they show that one set of costs explains them all, and not that it predicts. Waits
are append p50 / p99 in ms.

The *floor* is a program that makes Harrowgate's traffic with no log behind it. On its `star` route the leader sends
every copy, and on `direct` the node that took an append does. `make test` keeps the model within 1.5 times these ranges.

| the floor | real | simulated |
| --- | --- | --- |
| star, 10,000/s | 7-12 / 11-24 | 9 / 32 |
| star, 50,000/s with the readers | 15-19 / 38-55 | 12 / 47 |
| star, 150,000/s | falls behind | falls behind |
| direct, 50,000/s with the readers | 15-19 / 32-83 | 12 / 50 |
| direct, 150,000/s | 17-45 / 65-403 | 34 / 129 |
| the same through eight gateways | 13-18 / 28-92 | 12 / 40 |
| 100,000/s through them, with the readers | 15-25 / 38-62 | 13 / 45 |
| 150,000/s through them, with the readers | 19-30 / 80-785, and once behind | 16 / 100 |

Tideline's former write path, on which the leader sent every append's bytes: real at `a6f969f`, and simulated at `6d66c94`
with today's profile.

| harrowgate.toml | real | simulated |
| --- | --- | --- |
| 30,000/s | 21-23 / 50-75 | 17 / 50 |
| the same, with one follower limited to 300 Mbit/s | 31 / 12,230 | 21 / 8,640 |
| 50,000/s | 30 / 84, and a p99 of 4,400 and 11,700 on the other set | 22 / 70 |
| 150,000/s, producers alone | carries 127,000 | carries 130,000 |
| 100,000/s, eight relays | carries 65,000 | carries 62,000 |
| 150,000/s, eight relays | carries 58,000 | carries 66,000; with another seed 63,000 |
| 150,000/s, with none, two and four relays | not run | carries 57,000, 52,000 and 69,000 |

One run was **not** used in the fitting: an early version of the present write path, on a third set of machines, with
eight relays that also served the readers. The profile as it stands was too gloomy for that set. The last column takes less
time from the machines, which was chosen after seeing the real figures.

| harrowgate.toml | real | `vms` | `vms`, with 0 to 10% stolen |
| --- | --- | --- | --- |
| appends | all 150,000; 23 / 99 | 127,000, and falling | all 150,000; 24 / 60 |
| p99 of deliveries to readers of one stream | 210 | 2,550 | 375 |
| entries a second for each reader of everything | 95,000 | 36,000 | 37,000 |

So on the machines that a profile was fitted to, expect rates within about 15%, and medians up to a third too low. Near
a limit, a small error in the profile decides whether the load fits at all, so try a range of settings.
