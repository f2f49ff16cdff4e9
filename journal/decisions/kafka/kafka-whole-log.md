# The main job through Kafka's protocol, for a whole minute

2027-01-08

**The problem.** [Short runs held](kafka-pollers.md), but whole minutes had an append p99 of 56, 233 and 2,996 ms, and the two readers of `_all` were seconds behind.

## Connections left their pollers, and never came back

A request of over 64 KiB set its connection apart, on two goroutines, for good. Every busy producer sends one after a stall. From then on each of its produces woke a goroutine and rode in a bundle of its own.
So each stall left less room for the next. That fits the turn's 70% in short runs and 85% in long ones.

It showed in a profile taken 20 s into a run on a crowded Xeon: over half of the decoding of produces was off the pollers. A connection now returns after eight light requests (`api/kafka/apart.go`), and the same profile had 3%.
One that waits on its poller also keeps no goroutines, as the native door's already did. The leader's background marking fell from 0.48 cores to 0.14, in those two profiles. The two changes were not timed apart.

## The readers of the whole log

A fetch of 7.5 MB took 17 ms until its first byte. Its records were labelled with their streams, then copied into a fresh buffer, and the read got more credit only once all had been taken.

- **Records are labelled as they arrive** (`broker/whole_log.go`), while the client works through the last response. The read may be four fetches ahead, up to 8 MiB, and gets credit back as it is taken.
- **A batch of 32 KiB or more is written from where it lies.**
- **A node labels an entry once.** Batches end at round indexes, so readers soon want the same ones. They are shared by weak pointers, so the cache holds no memory and needs no quota.
  A reader takes another's batch only if it was itself sent all those entries. With 32 readers of 15,000 entries a second for 7 s, labelling took 3.5 core-seconds before, 2.2 without sharing, and 0.3 with it (one profile each, on four crowded cores). Harrowgate's two readers are usually on different followers, so this gains nothing there.
- **The generator fetches before it audits,** as Kafka's clients do. It does so against Apache Kafka too.

Such a reader now costs its node 0.25 cores of the Xeon: 0.13 to label, and 0.07 to send. From that I infer that one connection's limit is about four times the main job's rate.

## Whole minutes

Single runs on 32-core EPYC VMs, on tmpfs, as p50 / p99 in ms. Each saved all 150,000 a second and passed its audit.

| | cores stolen | appends | readers of one stream | of `_all` |
| --- | --- | --- | --- | --- |
| before, for 30 s | 1.5 | 11 / 48 | 35 / 104 | 63 / 153 |
| after, for 12 s, on the same VM | 0.1 | 7.4 / 28 | 24 / 79 | 18 / 98 |
| after, a minute, on the same VM | 0.4 | 11 / 115 | 38 / 160 | 56 / 203 |
| a minute of later code, on another | 1.6 | 17 / 177 | 39 / 232 | 58 / 341 |

The readers of `_all` were not seconds behind, and the turn stayed at 72 to 74%. **But the old code also held for 30 s on that VM, so these runs do not prove a gain in the waits.** The profiles are the better evidence.
Both minutes had a stall of about 450 ms, and log writes with a p99 of 45 and 90 ms although they went to tmpfs. I suspect the VM's fresh memory, and did not trace it. On 24 cores of the Xeon, 22 s had 3.6 / 16.5.

## What is left

`BenchmarkProduce` has the door's own work for a produce: 3.5 µs and 18 allocations for Java's client, and 6.7 µs for one that gives no name, as the generator does. The pollers take 21 µs on that Xeon, 7 of them in two system calls.
Merging those allocations might gain 1 µs, and was not built.
