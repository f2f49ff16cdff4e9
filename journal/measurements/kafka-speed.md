# Harrowgate through the Kafka door

2027-01-04

Unless it says otherwise, each figure is one run of `harrowgate.toml` for 8 s on a 32-core VM whose disk gave 1 to 4 GB/s
from hour to hour, and most of those runs were stopped before their audit. They explain choices. The results are in
[performance.md](../../docs/performance.md).

## The generator

With 5,000 franz-go clients in one process, the generator ran out of processor time before the replicas were tested. Each
request there wakes several goroutines and walks all 500 of its client's partitions. The benchmark now has a client of its
own, which does on the wire what a real one does, and takes 8.4 cores for the whole load. The price is that the comparison
with Apache Kafka is made with a client that we wrote.

Two mistakes in it were mine. Records had the time 0, so Kafka's retention deleted them during the audit. And its 20,000
goroutines' stacks counted against the generator's memory limit, which with its own garbage had it collecting on 8 cores.

## The leader's thread

| change | seconds that the thread was busy, of 4 | in producers' rows | appends a second |
| --- | --- | --- | --- |
| the door on the pollers | 2.9 | 1.6 | about 115,000, while the generator was collecting |
| the generator mended | 3.6 | 1.9 | about 150,000 |
| planned rows dropped by the generation, and a frame's rows looked up together | 2.9 to 3.0 | 0.9 to 1.2 | the same |

Two thousand producers on 500 topics make a million rows, and each look at one misses the processor's cache. What is left is
mostly the planner's one look. An index of our own, which could be prefetched, should halve it, and was not built.

Those rows are also a checkpoint of up to 30 MB, which was due every 0.8 s. A large state is now saved a third as often. The run
after that change was limited by the disk, so I did not see what it gained.

## Readers that never came back

Deliveries fell behind by a second each second while appends kept up. I first blamed the two readers of all 500 topics, and
moved them to `_all`, which was not enough. Every follower was reading from its disk. All 3,000 readers had been served by
the leader for their first second and then moved at once, and many fell out of the cache, which holds 0.4 s. A stream's
entries lie far apart, and the disk gave those readers less than their streams' live rate. A crowded leader now redirects a
consumer at its first fetch. The spiral itself remains possible.

`_all` then cost 0.44 cores for two readers, in encoding a batch for each entry. With batches of 256 it is about 0.3.

## Pollers

A connection is served by a poller until its first request that could keep one busy: a large or compressed batch, a search
by time, or a fetch of `_all` or of many partitions. From then on it has its own goroutines. The goroutines alone were not
measured against this, since the native door had already shown their cost ([many-connections.md](../decisions/writes/many-connections.md)).

## Kafka's settings

On the busy machine, with one partition and no fsync:

| followers' largest fetch | requests in flight | records a second |
| --- | --- | --- |
| 16 MiB | 5 | 97,000 |
| 16 MiB | 1 | 70,000 |
| 4 MiB | 5 | 50,000 to 86,000 |
| 1 MiB, the default | 5 | 51,000 to 75,000 |

On a quiet machine whose memory had been touched beforehand, the first row gave 335,000 to 368,000. Kafka writes through the
page cache, and these VMs are slow to supply fresh memory, so a comparison on a cold one would have flattered us. The five
VMs' memory was not touched beforehand.

## Where the rest of the time may go

2027-01-05. On separate machines the door's p99 was 3.2 times the native one. That has not been traced there. `BenchmarkAppend` in package `state` shows two costs that
only Kafka's producers have, both from their million rows: an append takes 2.8 µs of the leader's thread and not 1.3, and a checkpoint has 44 MiB and not under 1. Most
of the extra time goes to loading a row into the cache, and writing back the one that it evicts. Streams' rows are changed where they lie, and producers' could be too.
