# Harrowgate on separate machines, with an archive

2027-01-10

## The questions

On one machine every link is loopback, all disks are one, and the nodes share their cores with the load. So no run there can say these things of today's code, which has never run on separate machines.

1. With real links, disks and an archive, do the fewest nodes that [the arithmetic](../../docs/sizing.md) allows carry Harrowgate for five minutes, within twice the floor's p99 on the same machines?
2. Do they through a power cut of the leader, a zone that is cut off, and a follower that returns after a minute?
3. Does removal keep up there?
4. What does Apache Kafka do on the same set?

The smallest set by that table is five replicas, four relays and nine edges. Ten machines take in the readers' 1.2 GB/s, and three hold five minutes of archive in memory.
