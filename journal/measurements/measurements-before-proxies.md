# Measurements from before any node took writes

2027-01-04. These are of `a6f969f` and earlier. [docs/performance.md](../../docs/performance.md) has the present figures.

**The main target is not met.** On one machine, 145,000 to 150,000 of Harrowgate's 150,000 appends a second are saved, with a p99
of 0.2 to 1.2 s over 20 s. Over 6 s, before that machine's disk slows down, it is 15 to 279 ms. The target is 10 ms. Five machines
carry about 130,000.

Every figure has fsync on and comes from a run whose audit passed. [benchmark.md](../../docs/benchmark.md) defines them. The
workloads are shortened as stated, and all runs are shown unless the text says that some were lost. The baseline is commit `8decea2`
([journal/measurements/baseline.md](baseline.md)); each commit ran its own load generator, and the newer one is lighter.
Waits of linearizable reads above about 15 ms are lower bounds, since that generator then skips part of each read.

## One machine

A 32-core AMD EPYC virtual machine with nothing else on it, running five replicas and the load. It is noisy: five direct
writers got 2.0 to 4.4 GB/s from its disk from run to run, and the host's other tenants come and go. A loopback write
costs it about 8 µs, and waking a thread 15 µs on each side.

### The latest code

**harrowgate.toml** at `1e61488`, after its 5 s warm-up. Waits are in ms. The last two columns took turns on one VM.

| | 20 s | 6 s | 6 s, with TLS | target |
| --- | --- | --- | --- | --- |
| appends a second | 149,013; **145,724**; 149,995 | 149,727; 150,156; 147,849 | 147,480; 146,815; 150,070 | 150,000 |
| append p50 | 10; 27; 14 | 9.9; 6.9; 12 | 24; 29; 26 | |
| append p99 | 210; **1,152**; 266 | 38; 15; 106 | 109; 127; 86 | 10 |
| append p99.9 | 258; 1,620; 327 | 51; 20; 141 | 132; 149; 135 | 50 |
| delivery p99 | 227; 1,165; 287 | 60; 44; 136 | 147; 158; 157 | 50 |
| linearizable read p99 | 25; 53; 32 | 19; 19; 19 | 40; 46; 47 | 10 |
| leader's cores | 4.9; 4.6; 4.9 | 5.2; 5.5; 5.4 | 5.6; 5.6; 5.6 | under 4 |
| all replicas' cores | 12.3; 11.5; 12.2 | 13.3; 13.9; 13.5 | 14.4; 14.2; 14.7 | |
| greatest memory, MiB | 909; 991; 959 | 885; 890; 881 | 942; 952; 911 | under 1,024 |

So TLS costs the replicas about 6% more processor time, and more than doubles the median wait on a machine this full.

An append's own path is about half as long as at `168f18e` ([journal](where-an-append-waits.md)), but **taking turns with
that commit showed no clear gain in the p99, and over 20 s a worse median.** The host's disk falls to half of what the run needs after
some seconds, and that decides it:

| append p50, p99 | `168f18e` | `0e87552` |
| --- | --- | --- |
| 6 s | 112, 1,426; 17, 169; 20, 52 | 16, 86; 17, 80; 18, 279 |
| 20 s | 26, 2,482; 32, 403; 51, 660 | 67, 665; 86, 886; 76, 675 |

**Doubled for 2 s in every 10,** nothing was refused, and 177,000 to 180,000 a second were saved, but with a p99 of 1.2, 3.6 and 3.4 s. It
was not normal again within 1 s. **Overload can set off an election:** it did in none of these three runs, and in three of six just before them.
A leader that hands over because its disk has stalled is the likely cause, but the logs were not kept.

Single runs at `1e61488`, unless two are shown:

| | |
| --- | --- |
| catchup.toml, whole | passed twice, with a p99 of 4.8 ms. In one, no second of the catch-up had over 10 ms. In the other, the replica was level 3.0 s after returning 93 million behind |
| failover.toml, whole: a producer's longest pause | handover **63 ms**, killed 456, frozen 920, cut off 904, slow disk 759 |
| its backlog | **not worked off:** 142,163 a second, p99 9.1 s, and **a consumer was given nothing for the last 34 s** |
| handover.toml | no append unknown; pauses of up to 498 ms |
| a lone client's median | 1.27 and 1.21 ms, against a floor of about 0.4 |
| harrowgate.toml through the Kafka door, 20 s | **140,458** a second, p99 3.2 s, 1,175 MiB |

The whole 15 s of flood.toml gave 264,291, 146,892 and 154,926 a second at `aae9dbb`, and 146,240, 279,799 and 150,140 just before
it. The low ones are the same fall in the disk's speed.

On five machines, `f4f3c05` took turns with `168f18e`. Floods gave 293,963, 306,077 and 291,052 a second, against 322,050, 318,920 and
269,560. At 75,000 a second of harrowgate.toml the p99 was 30, 137 and 95 ms, against 26, 30 and 44. Later runs with the longer rounds
that were kept gave 29, 85 and 676, against 42 and 59. So there is **no gain there, and perhaps a loss.** The runs at 150,000 were cut
off by too short a time limit.

### Earlier code

**harrowgate.toml,** after its 5 s warm-up. Waits are in ms. These are three different VMs, so the columns are not a
controlled comparison. The baseline did take turns with `5afb62d`, but a faulty script lost the newer commit's figures.

| | baseline, 20 s, quiet host | a trial build, 12 s, quiet host | `061794a`, 20 s, busy host | target |
| --- | --- | --- | --- | --- |
| processor time that the host withheld | 0 to 1 s | 2 and 10 s | 130; 70; 136 s | |
| appends a second | 120,159; 122,648; 123,575 | 149,952; 150,111 | 150,004; 148,443; **140,561** | 150,000 |
| append p50 | 1,533; 481; 620 | 8.5; 12 | 70; 58; 98 | |
| append p99 | 23,446; 12,173; 12,296 | 21; 176 | 1,039; 2,427; **4,215** | 10 |
| append p99.9 | 27,214; 13,320; 13,230 | 68; 205 | 1,692; 5,042; 5,472 | 50 |
| delivery p99 | 25,887; 23,167; 12,337 | 49; 193 | 1,045; 2,441; 4,227 | 50 |
| linearizable read p99 | 823; 7,111; 200 | 17; 34 | 110; 108; 74 | 10 |
| leader's cores | 3.1; 3.8; 3.9 | 5.1; 5.0 | 4.0; 4.1; 3.7 | under 4 |
| greatest memory of a replica, MiB | 1,176; 1,159; 1,059 | 820; 817 | 818; 818; 819 | under 1,024 |

The trial build was the main line of that hour with timing hooks, with turns of 500 µs and with limits close to those that
`spare_leader = false` now sets. The whole run takes 21 of the 32 cores,
8.5 of them for the load, so there is little slack: in six more trials the host took 4 to 7 cores, and only 110,000 to
125,000 a second were saved. [journal/decisions/writes/the-one-thread.md](../decisions/writes/the-one-thread.md) and
[journal/decisions/storage/used-blocks.md](../decisions/storage/used-blocks.md) have the profiles and the designs tried.

**With TLS** and a login for each client, in turn with the runs at `061794a` above:

| | runs |
| --- | --- |
| processor time that the host withheld | 9; 309; 158 s |
| appends a second | 146,537; **85,996**; 141,172 |
| append p50, and p99 | 83, 992; 6,250, 22,495; 180, 5,313 ms |
| cores of all five replicas | 13.7; 9.6; 11.8, against 11.3; 11.5; 10.0 without |

At like rates TLS costs the replicas about a fifth more processor time. On this machine that uses up the slack: even the
one run on a quiet host fell a little behind. The host's noise hides what it does to the waits.

**flood.toml,** 6 s after 2 s, alternating:

| | baseline | `061794a` | target |
| --- | --- | --- | --- |
| appends a second | 227,540; 246,109; 257,801 | 267,463; **264,372**; 270,217 | |
| append p99, ms | 217; 200; 279 | 397; **463**; 412 | |
| the disk's ceiling in that run | 334,000; 287,000; 264,000 | 627,000; 799,000; 268,000 | |
| share of it | 68%; 86%; 98% | 43%; **33%**; 101% | 80% |

That is 5 to 18% more, with a longer tail. The ceiling comes from a short burst and varies threefold, so the share says
little. A flood writes only new blocks, which this disk takes slowly. On another VM it gave 368,000 to 396,000.

**A lone client** at `061794a` waited 1.47, 1.32 and **1.57** ms at the median. The floor was 0.41, so the target of 1.5 times
that is missed. In **handover.toml** no append ended unknown in three runs, and the longest pause of a producer was 616 ms.

**catchup.toml,** whole, one run at `08eb128`: 158 million entries. The cut-off leader returned 93 million entries behind,
with a conflicting suffix, and was level 3.0 s later. In that time it filled in 1,054 MiB, which is over five times the live
rate. The p99 of single seconds was 37 to 55 ms just before, and 30 to 67 ms during it.

**failover.toml,** whole, at `5afb62d`, on a quiet host. Nothing was refused or unknown, but **the cluster does not work off its
backlog in time:** it saved 142,000 to 147,000 a second, with a p99 of 14 to 20 s. One run had an election without a fault.

| the leader | handed over | killed | frozen | cut off | has a slow disk |
| --- | --- | --- | --- | --- | --- |
| longest pause of a producer, ms | 259; **334**; 76 | **847**; 448; 377 | **944**; 902; 908 | **1,534**; 1,005; 1,323 | 669; 634; **774** |
| p99 normal after, s | 0.9; 2.0; 0.4 | 0.2; 0.4; 0.3 | never; 19; 23 | never; 3.6; 7.8 | never |

In the third run a consumer paused for 6.2 s during the slow disk.

The same with all 5,000 clients but 50,000 appends a second, and shorter faults 2 to 5 s apart: nothing was refused or unknown, and no election came without a fault. Each cell is the longest pause
of a producer, and then of a consumer, in ms.

| the leader | handed over | killed | frozen | cut off | has a slow disk |
| --- | --- | --- | --- | --- | --- |
| `8199456`, producers in three runs | 103; 99; 62 | 226; 218; 217 | 1,010; 893; 872 | 879; 863; 942 | 553; 81; 109 |
| `4f14164` | 99, 97 | 135, 112 | 781, 882 | 810, 889 | 45, 45 |
| `4f9da6b`, with the generator itself up to 148 ms late | 340, 242 | 559, 420 | 1,310, 1,200 | 1,130, 990 | 369, 458 |
| the same replica and client | 43, 95 | 155, 146 | 801, 845 | 835, 875 | 60, 54 |
| the same again | 70, 51 | 187, 178 | 856, 839 | 934, 871 | 72, 639 |
| `cfe7ad6` | 45, 95 | 159, 147 | 839, 900 | 808, 858 | 45, 605 |
| target | 50 | 500 | 1,000 | 1,000 | 1,000 |

The handover misses its target, although its election takes 5 to 8 ms ([journal](../decisions/consensus/handover-warning.md)). Three more
runs gave no figures: the clients took all of the generator's 20,000 open files, and it could not undo a fault. It now keeps
some back, and waits for one. In one run of **handover.toml,** none of 2,989,797 appends ended unknown.

## Five machines

**The targets are missed here, and flood.toml comes close.** Five 8-core AMD EPYC VMs hold the replicas, with no relays
and no archive, and six more make the load (three of 8 cores, three of 4). The commit is `5afb62d`, with `prewarm`. Each
run had a new cluster. The baseline cannot split its load, so it had one load machine, which was itself up to 71 ms late
in harrowgate.toml. Sweeps and an audit were running on other VMs of the same farm, and the noise is large.

The network is the limit in every row. A VM's traffic passes through a tunnel in software, on one thread. That is full at
about 100,000 small requests a second, or at about 400 MB/s each way. One connection carries 200 MB/s, a round trip takes
0.8 ms, and the audit saw it fall silent for up to half a second about once a minute.

**flood.toml,** 4 s after 1 s:

| | baseline | `5afb62d` | target |
| --- | --- | --- | --- |
| entries a second | 146,501; 112,160; 114,533 | 295,859; **283,391**; 314,126 | 300,000 |

The baseline's runs came some minutes earlier, in turn with `eb69781`, which gave 248,338; 278,162 and 233,343.
[journal/decisions/reads/passing-frames-on.md](../decisions/reads/passing-frames-on.md) has those runs: the leader feeding four followers, two or one, and
direct against buffered writes. In a flood the leader uses about 2 cores, and its tunnel is 70 to 80% busy.

**harrowgate.toml,** 6 s after 3 s, at its own rate and at lower ones. Waits are in ms.

| offered a second | saved a second | append p50 | append p99 | append p99.9 | delivery p99 | linearizable read p99 |
| --- | --- | --- | --- | --- | --- | --- |
| *target* | *150,000* | | *10* | *50* | *50* | *10* |
| 150,000 | 131,619; **127,288**; 129,676 | 313; 337; 310 | 6,214; 6,275; 6,394 | 6,975; 7,066; 7,361 | 9,306; 8,081; 8,684 | 120; 124; 867 |
| 150,000, no consumers | 150,527; **134,521**; 149,636 | 20; 246; 28 | 41; 4,415; 250 | 70; 5,243; 343 | | |
| 75,000 | all | 17; 18; 20 | 32; 111; 40 | 54; 510; 183 | 63; 2,228; 103 | 32; 258; 29 |
| 50,000 | all | 12; 14; 13 | 22; 23; 22 | 443; 29; 27 | 52; 51; 50 | 17; 20; 17 |
| 50,000, doubled for 2 s in every 10 (16 s) | all | 20; 17; 17 | 68; 158; 81 | 119; 294; 122 | 166; 215; 1,130 | 52; 117; 47 |
| 50,000, baseline | 47,587; 52,691; 44,105 | 513; 88; 943 | 5,566; 3,473; 4,854 | 6,595; 5,702; 6,685 | 11,534; 10,650; 20,644 | some never |

No append was refused or unknown at `5afb62d`, here or under the faults below.
The doubled load was not run at the full rate, which is already too much. The waits of linearizable reads are lower
bounds above about 15 ms, since the generator then skips part of each read.

At 150,000 with no consumers, a follower's tunnel carries about 210 MB/s in, 140 out and 75,000 packets a second, and is 60 to
80% busy. The leader uses 1.4 to 1.6 cores, and no replica over 800 MiB. The consumers' 1.2 GB/s does not fit on top of that. Four 3-core relays did not help, in one
run of an earlier commit: each needs 160 MB/s from a follower, and they fell behind. A median of 12 ms at a third of the load
is six crossings of a busy tunnel and a sync, though we did not time the parts. [journal/decisions/consensus/deputies.md](../decisions/consensus/deputies.md)
compares that path with writing to the leader itself.

**failover.toml,** with all 5,000 clients but 50,000 appends a second, and its faults 4 to 6 s apart:

| the leader | handed over | killed | frozen | cut off | has a slow disk |
| --- | --- | --- | --- | --- | --- |
| longest pause of a producer, ms | **566**; 74; 227 | 251; 182; **307** | 1,224; 1,110; **1,272** | 1,163; **1,166**; 1,139 | **766**; 739; 152 |
| target | 50 ms | 500 ms | 1 s | 1 s | 1 s |
| p99 normal after, s (target 2) | 0; 0; 0.1 | 0; 0.2; 0.3 | 1.5; 1.5; 1.8 | 1.7; 2.3; 2.3 | 0; 0.2; 0.4 |

These are the waits of the unluckiest of 2,000 producers. In a trial at `4f14164`, one waited 1,176 ms after the kill, though
the election took 40 ms and the p99 of no tenth of a second passed 163 ms. We did not find why. A frozen or cut-off leader was
replaced after 0.65 s. One run with every producer writing to the leader itself was no better: 845, 594, 937, 1,489 and 82 ms.

**A lone client** on an idle cluster, with `retain_mb` set so that its segments are written out ahead:

| | baseline | `5afb62d` | target |
| --- | --- | --- | --- |
| median, ms | 2.8; 2.8; 2.8 | 2.9; **3.0**; 2.6 | 2.6 |

The floor is 1.73 ms: two round trips of 0.78 and a sync of 0.17. So that is 1.5 to 1.75 times the floor, and no gain.

To repeat these, make five machines with `tideline init`, and start one part on each load machine as
[benchmark.md](../../docs/benchmark.md#over-several-load-machines) shows. The faults were done by a script, with `--faults-by-hand`.

## Readers and relays

**These are single runs unless several are shown,** so they say less than the figures above.
[journal/decisions/reads/read-path.md](../decisions/reads/read-path.md) has the profiles and the runs that failed.

**Fan-out** ran on 69 VMs: five replicas and 32 load machines of 4 cores, and relays of 3. Every reader read everything,
at 5,000 entries a second, for 8 s. The *probe* is a few producers on a machine of
their own, since the others share a network tunnel with their machine's readers.

| relays | readers | entry | commit | deliveries a second | delivery p50, p99 | append p99 | the probe's |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | 250 | 1 KiB | `8e5139f` | 1,268,200 | 15 ms, 54 ms | 19.3 ms | 19.7 ms |
| 4 | 375 | 1 KiB | `372a309` | 1,595,660, and falling behind | 0.5 s, 6.4 s | 17.7 ms | |
| 32 | 1,500 | 1 KiB | `372a309` | 7,535,521 | 18 ms, 59 ms | 29.0 ms | |
| 32 | 2,000 | 1 KiB | `b4c56f4`, `8e5139f` | fell seconds behind in all three runs | | | |
| 32 | 3,000 | 1 KiB | `372a309`, `b4c56f4` | was not served in time in any of three runs | | | |
| 32 | 3,000 | 512 B | `8e5139f` | 14,998,976 | 19 ms, 229 ms | 39.5 ms | 19.5 ms |

So **the target of 3,000 readers is met with entries of 512 bytes, and missed with 1 KiB.** That is 16 GB/s, and these
machines together never passed about 12. With 1 KiB, what was delivered in time grew 5.9-fold from 4 relays to 32. The
target is 6, and neither limit was searched for closely. The probe's p99 did not rise. That of the producers beside the
readers doubled.

**Replay** from index 0 on the one machine, in entries of 1 KiB a second. The target is 450,000.

| | runs |
| --- | --- |
| the Go client's `Read`, from one idle replica and its archive, not audited | 450,000; 458,000; 465,000 |
| replay.toml, where five replicas write 150,000 a second to the same disk | 451,000 at `372a309`; 356,000 and 189,000 at `9b3a1a0` |

That is level with the target when idle and **a miss under load.** In the last run the disk was too slow for the appends too.

**Readers that are behind delayed the others,** at least where all five replicas share one disk. With harrowgate.toml's
readers and 50,000 appends a second from 100 producers, at `aebda1f`, the 99th percentiles in ms were:

| and also | append | delivery | linearizable read |
| --- | --- | --- | --- |
| nobody | 4.6 | 33 | 4.5 |
| 200 readers of everything, capped at 0.5 MB/s | 12 | 36 | 17 |
| 200 readers of busy streams, stalled for 2 s in every 3 | 16 | 41 | 12 |
| one replay | 83 | 94 | 7.8 |
| all three | 16; 21 | 41; 44 | 18; 18 |

No replica passed 820 MiB. Since then readers reach the disk only three small steps at a time, and a crowd that has left the
cache shares one pass over it. That table has not been measured again. In short unaudited turns at 150,000 appends a second,
where the append p99 was otherwise 6 to 16 ms:

| | before | now |
| --- | --- | --- |
| one replay: MB/s, and the append p99 | 387 to 721; 13 to 141 ms | 458 to 632; 10 to 17 ms |
| twenty replays | 755 to 1,154; 44 to 92 ms | 474 to 669; 16 to 19 ms |
| of 500 readers a second behind, those level within 4 or 5 s | 51 to 165 | 18 to 500 |

So **they still delay appends a little, and at this rate a crowd comes back only if the disk is quick.** Relays on their own
disks take readers off the replicas. [The journal](../decisions/storage/yielding-to-the-log.md) has every turn, and those of a rebuild.

## Over time

Two single runs on the one machine, at `3c9f4ee`, drawn by `tideline bench --svg`. The first is `harrowgate.toml` for 12 s,
at an hour when the disk's ceiling was only 190,000 entries a second. Its append p99 was 121 ms.

![harrowgate.toml: rate and waits over time](../plots/harrowgate.svg)

The second is `failover.toml` with all 5,000 clients but 50,000 appends a second, and shorter faults closer together.
Producers paused for 55, 170, 870, 890 and 59 ms.

![failover.toml: rate and waits over time, with the faults marked](../plots/failover.svg)

## Through the Kafka door

Three runs on the one machine at `5845e20`, with `--kafka`.

| | runs | target |
| --- | --- | --- |
| flood.toml, 5 s: entries a second | 384,573; 396,412; 398,111 | |
| the same natively, just before each | 385,438; 368,285; 395,583 | |
| the door's share of that | 100%; 108%; 101% | 80% |
| harrowgate.toml, 20 s: appends a second | 149,493; 149,323; 149,932 | 150,000 offered |
| append p50 | 58; 46; 30 ms | |
| append p99 | 454; 137; 118 ms | 10 ms |
| delivery p99 | 448; 189; 147 ms | 50 ms |
| linearizable read p99 | 8.3; 5.5; 1.6 s | 10 ms |

So the door carries Harrowgate's load, with every reader served, but **with little to spare, and far from the targets for
waits.** Its p99 rose during each run, and the full 60 s has not been tried. A linearizable read is a request for the
latest offset. In those runs a connection's were answered one at a time, and queued. They are now worked on together: one
run of 15 s at `a2f209c` gave a p99 of 116 ms, with appends at 121 ms. One pair of floods at `fac5cd3` gave 294,554 a second
through the door and 263,030 natively.
[journal/measurements/kafka-speed.md](kafka-speed.md) has the profiles.
