# Figures up to 122d1224

**Superseded** by [docs/performance.md](../../docs/performance.md), which this was until 2027-01-10.

Every figure is of a run that passed its audit. [benchmark.md](../../docs/benchmark.md) defines them. Waits are in ms. Fsync is on.
"By" a commit means that it recorded the figure, of its own code or earlier. The *floor* is a program that sends and syncs the same bytes by the same route, with no protocol and no archive.

But for 0b7a7e3a's row, these figures are of code that acknowledged a write before its seal. [Waiting for the seal](../bugs/consensus/N62-a-resume-beside-a-damaged-write.md#the-two-cures-timed) adds two syncs to every append.
Earlier code's figures, and those beside NATS, are [in the journal](measurements-before-bundles.md). A log of 2 TB and a cluster of over 500 machines have never been tried.

## One machine

Five replicas and the load share one 32-core AMD EPYC VM, unless a row says Xeon. These are whole minutes of harrowgate.toml. **Its waits miss their targets.**

| | thousands saved a second | append p50 | append p99 | delivery p99 |
| --- | --- | --- | --- | --- |
| target | 150 | | twice the floor's | 10 more |
| 0b7a7e3a, all on tmpfs, with 1.0; 17.7; 9.8 cores stolen | 150; **91**; 150 | 6.4; 10,580; 60 | 17; never; 234 | 37; 79,500; 352 |
| 59dc9c7f, in turn with it, with 1.0; 13.8; 12.8 stolen | 150; **115**; **117** | 6.3; 569; 718 | 28; 46,070; 54,000 | 64; 46,530; 56,330 |
| c2adfdf3, all on tmpfs | 150; 150; 150 | 4.2; 4.4; 4.3 | 7.5; 8.3; 7.9 | 17; 19; 18 |
| the floor, for 8 s after each | 150 | 1.1; 1.0; 1.1 | 1.6; 1.6; 1.6 | |
| c50f1fea, in turn with it, and twice on a busier host | 150; 150; 150 | 4.6; 3.9; 4.1 | 19; 8.7; 11 | 78; 25; 28 |
| before c50f1fea: logs on the disk, and the archive on tmpfs; the first with 2.5 cores stolen | 150 in each | 19; 6.5; 6.1; 5.6 | 102; 28; 23; 20 | 203; 60; 51; 45 |
| all on one disk | **falls behind,** [as a plain writer does](the-hosts-write-cache.md) | | | |
| c50f1fea: all on one disk of a Xeon VM | 150; 150; 150 | 3.0; 3.5; 3.0 | 11; 17; 6.4 | 17; 25; 13 |
| the floor, for 8 s on another such VM | 150 | 1.8; 1.8; 2.1 | 3.1; 2.9; 5.3 | |
| c9658bc | falls behind | | 18,000 | 18,000 |
| [8decea2](baseline.md), for 8 s | 134; 138; 148 | 1,170; 687; 429 | 8,290; 7,850; 5,870 | 8,950; 9,270; 7,050 |

The replicas take 14.0 to 14.3 cores (the floor 8.7) and the generator 10.5, so [the tail is waits for a core](headroom.md). On the Xeon the replicas take 12. Each peaks at 880 to 970 MiB, failovers included, and at up to 1,340 in a flood or with `--kafka`.

| whole, with the logs and the archive on the disk, by 8d94fa95 | saved a second | append p50 / p99 | target |
| --- | --- | --- | --- |
| lone.toml | 647; 687; 642 | **1.50** / 2.7; **1.43** / 2.2; **1.51** / 2.5 | 1.25 times the floor's p50 |
| the floor, just before each | 600 | 1.1 / 1.7; 1.0 / 1.8; 1.0 / 2.0 | |
| flood.toml, whose writes had a p99 of 180 to 360 | **179,000; 151,000; 278,000** | 45 / 422; 50 / 388; 50 / 355 | 90% of what the disk takes for one second: 911,000; 894,000; 800,000 |

The rest are by 59dc9c7f. They have **all data on tmpfs, and are cut to between 2 and 36 s** unless they say. The host withheld up to 2.4 cores. Misses are bold, and [the journal](../decisions/testing/targets.md) says what limits each.

| workload | saved a second | append p50 / p99 | target |
| --- | --- | --- | --- |
| harrowgate.toml | all | 4.7 / **31**; 3.9 / **9.6**; 3.7 / **8.1** | twice the floor's p99 |
| with `--tls` | all | 6.5 / **20**; 11 / **35**; 5.7 / **17** | 1.5 times the plain p99 |
| positions.toml, whole, with 2.8; 2.1 cores stolen. A third run had not ended after 70 s. | all; all | 11 / **38**; 9.3 / **26** | 1,000,000, with a p99 under 25 |
| lone.toml | 990 | 1.0 / 1.8 | |
| bursts.toml | all | 6.3 / **74**; 3.8 / **48**; 3.3 / **39** | three times its steady p99, of 14; 7; 5 |
| overload.toml: the light writers, with 0.2; 1.3; 7 cores stolen | all | 19 / 96; 30 / **125**; 61 / **162** | a p99 under 100 |
| neighbours.toml: the small writers, with 0.2; 4.7 stolen | 430,000; 185,000 in all | 5.9 / **22**; 20 / **69** | twice their p99 alone, of 4.7 |
| slow-follower.toml: its worst fault | all | p99 **21; 12; 16** | 1.5 times the usual p99, of 6 to 7 |
| backfill.toml, whose replays come level in 11 s | all | 4.5 / **13** | 1.5 times the usual p99, of about 6 |
| redeploy.toml: writers that stay; short-lived ones | all | 2.7 / 14; 2.9 / **26** | alike |
| shipments.toml | all | 3.0 / **8.6** | 1.25 times the p99 on 500 streams, of 4.3 |

In catchup.toml a replica that was 15 million entries behind was level in 1.4 s.

## Kafka's protocol

Single runs on such a VM, by 59dc9c7f, beside Apache Kafka 4.4 with five replicas. Kafka syncs only in the rows of transactions.

| load | a second | p50 / p99 | Kafka's |
| --- | --- | --- | --- |
| compare/kafka/steady.toml: one partition | 150,000 | 5 / 10 | 149,000; 312 / 489, at its limit on cold memory |
| harrowgate.toml on tmpfs, for 12 s | 150,000 | 6.2 / 24; delivery p99 71 | 105,000; 6,400 / 8,200, for 10 s |
| whole minutes, with 0.4; 1.6 cores stolen | 150,000 | 11 / **115**; 17 / **177**. Delivery p99 175; 279, and of `_all` 203; 341 | |
| commits of 32 producers, 4 KB each | 3,193; on another VM 3,772; 3,590; 3,855 | p99 13; 7.8; 7.6; 7.8 | 130; 132, with p99 46; 44 |
| of 8 producers, 1 MB each, on the same two VMs | 30, as offered | p99 **19**; 5.3; **6.9; 6.7** | p99 13.5; 9.5 |
| from that commit until a consumer has it | | p99 **24**; 8.4; 9.5; 9.2 | 96; 24 |
| as fast as they can, for a second | 161 | 19 / **55** | 44; 55, with p99 24; 29 |
| for eight, by when [the disk has slowed](../decisions/kafka/transactions.md#that-comparison-measured-two-other-things) | **38** | **96 / 167** | 37; 9.7 / 20 |

## Failover

The worst producer's pause, by 095e33a3, on tmpfs, with the faults 3 to 7 s apart. Consumers paused for up to 1,030. **At the full load the EPYC has little room to work off a backlog.**

| the leader | hands over | is killed | freezes | is cut off | gets a slow disk | p99 normal after, at worst |
| --- | --- | --- | --- | --- | --- | --- |
| target | 50 | 150 | 700 | 700 | | 2,000 |
| failover.toml, 150,000 a second, with 0.2; 2.6 cores stolen | **58; 163** | **182; 279** | 628; **1,065** | **791; 835** | 63; 750 | **2,180; never** |
| deep-pipelines.toml, 98,000 | 15 | 53 | 564 | 577 | 17 | 1,300 |

## Separate machines

Five 8-core VMs, whose links carry about 400 MB/s in and out together, with four relays, seven gateways and twelve edges, and no archive. Without edges, Harrowgate falls behind at about 90,000 a second.
**It collapsed where hosts withheld half of several nodes' cores,** which is a [known issue](../../README.md#known-issues). [The journal](separate-machines.md) has every run, and [relays.md](../../docs/relays.md#figures) has 1,000 nodes.

| | append p50 / p99 | delivery p99: of one stream; of everything | beside |
| --- | --- | --- | --- |
| harrowgate.toml for 60 s, three times, on the code that became 483de0f4 | 16 / 46 | 97; 83 | the floor: 11 / 33 |
| | 18 / **60** | 187; 177 | 12 / 34 |
| | **26 / 68** | 111; 769 | 11 / 32 |
| by ad70a6eb: producers alone, 10 gateways: 230,000 a second, of at most **247,000** | 19 / 50 | | the floor holds 330,000 |
| by ad70a6eb: replicas alone, one Kafka partition: 60,000 a second | 10 / 44 | | Apache Kafka: 708 / 1,297 |

## To repeat

    make build
    bin/tideline bench workloads/harrowgate.toml --dir /mnt/ssd --archive-dir /dev/shm
    bin/tideline bench workloads/failover.toml --dir /mnt/ssd
    compare/kafka/run install && compare/kafka/run
    compare/kafka/transactions/run tideline
    compare/nats/run

## The archive

`go run ./test/distant` runs Harrowgate beside a loopback mock of S3, with 100 ms and 80 MB/s a request. The table is by cb92dcf6. Both runs overloaded the EPYC, and in the second its host withheld 3.6 cores.
The lag was at most 6 s, and an emptied replica voted after 2.7 to 5.1 s. The table has multiples of the live rate. Replays begin after 1 to 2 s, which only the last column leaves out.

| | target | idle Xeon | loaded, earlier code | loaded, starved |
| --- | --- | --- | --- | --- |
| [uploads](../decisions/archive/parallel-uploads.md) | 3 | | 2.9 | 2.3 to 2.9 |
| [a replay](../decisions/reads/replay-read-ahead.md) of the whole log | 3 | 4.6 | 0.4 to 0.5 | 0.9 to 1.1 |
| of a stream that is 1/7 of it | 10 | 8 to 9 | 3.7 to 4 | 0.6 to 0.7 |
| 1/68 | 10 | 13 | 6 | 1.3 to 1.9 |
| 1/512, at 0.7 requests and 70 KiB an entry | 10 | | 9 | 17 to 20 |

By 1f0ac5e6, with 30,000 segments of 64 KiB, [an emptied replica](../decisions/archive/early-admission.md) voted after 0.10 to 0.16 s, about as it did with 3,000.
