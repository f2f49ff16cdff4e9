# Harrowgate on separate machines, with an archive

2027-01-10

## The questions

On one machine every link is loopback, all disks are one, and the nodes share their cores with the load. So no run there can say these things of today's code, which has never run on separate machines.

1. With real links, disks and an archive, do the fewest nodes that [the arithmetic](../../docs/sizing.md) allows carry Harrowgate for five minutes, within twice the floor's p99 on the same machines?
2. Do they through a power cut of the leader, a zone that is cut off, and a follower that returns after a minute?
3. Does removal keep up there?
4. What does Apache Kafka do on the same set?

The smallest set by that table is five replicas, four relays and nine edges. Ten machines take in the readers' 1.2 GB/s, and three hold five minutes of archive in memory.

## The answers

**No, no, yes, and far worse with fsync.** These machines carried two thirds of the load, and did not recover from a zone's return at that rate. No acknowledged entry was lost in any run that was audited.

The nodes were VMs of 8 cores with real fsync. Their links were tunnels in software, with a round trip of about 3.3 ms, that carry 400 to 550 MB/s *in and out together*.
That is about half of what the table plans for, which is 400 each way, and I learned it only from the first run. The hosts withheld 0 to 3 cores of each node, and 1.6 on average.
The archive was `test/mocks3/serve` on three machines, 20 ms away. The nodes and the load were `test/tree`. Each row is one run. Waits are in ms, and traffic in MB/s.

*A* is the code as teams first landed, in which a write's bytes reach relays only through the followers. *B* also copies them straight to up to four relays, and is what has landed.

| code | edges | offered | append p50 / p99 | delivery p99 | a follower's traffic | |
| --- | --- | --- | --- | --- | --- | --- |
| the floor | 9 | 150,000 | 21 / 75 | | | the median machine's; no archive; its readers of everything fell behind |
| the floor | 15 | 100,000 | 17 / 100 | | | the same |
| A | 9 | 150,000 | p99 23,700 | | | 111,852 saved a second, from the first second; followers installed snapshots |
| A | 9 | 70,000 | 23.1 / 54.3 | 227 | 120 to 138 in, 108 to 139 out | |
| A | 15 | 100,000 | 29.9 / 90.3 | 3,870 | 104 to 199 out | |
| B | 15 | 70,000 | 26.9 / 78 | 151 | 30 to 91 out | |
| B | 15 | 100,000, for 45 s | held | | 64 to 119 out | |
| B | 15 | 125,000 | p99 60 to 115 | 10,000 | | appends kept up |
| B | 15 | 150,000 | collapsed | | | with and without an archive; cut short, and not audited |
| B | 15 | 100,000, **for five minutes** | 25.7 / 56.9 | 163, for readers of streams | 184 in, 56 to 76 out | a reader of everything fell behind for good |

In the last, the audit compared 30,494,222 entries on nine copies in 61 s. The reader that fell behind never got 976,179 of its sampled deliveries. Voters used about 2 cores, and under 1 GiB.
A follower takes in half as much again as the log, since each object of the archive is read back twice.

### Faults

One run of 170 s at 100,000 a second, on B. The audit passed, with 17,493,729 entries.

| fault | what followed |
| --- | --- |
| the leader's power is cut | producers paused for 1.10 s, and readers for 1.01 |
| a zone of two voters, a relay and five edges is cut off for 10 s | a pause of 3.37 s, and **the cluster never recovered** while the load lasted |
| a follower's power is cut for a minute | it came during that, so it shows nothing alone |

Over the whole run 88,425 were saved a second, the p99 was 93 s, and 11,556 appends were refused. Followers installed snapshots again and again.
My reading, which no second run has tested: the links had no room for catching up, so a replica that was behind passed the hot window, took a snapshot, and was behind again when it had it. That feeds itself, which the policy for overload says it must not. It is the known issue links-1.
The floor's p99 of 75 to 100 ms says that the links were near their limit even with no protocol.

### Removal

The archive levelled at about 42 GB under a limit of 40,000 MB. No erasure was tried.

### Apache Kafka

The same 24 machines were its brokers, for 20 s at 100,000 a second. Both audits passed. The runs were too short to be fair to its warm-up.

| | saved a second | p50 / p99 |
| --- | --- | --- |
| flushing every message | 17,159 | |
| with no fsync | 100,000 | 309 ms / 7.59 s, with the backlog of its start |

## Wrong guesses

- That a link's figure was for each direction.
- That teams made copies of writes to relays needless. With few relays those copies are what spares the followers, so they are back for up to four.

## Next

Reproduce links-1 in the model, with links whose two directions share one limit. Read each object back once. Then ask the first two questions again, on links that carry what the table assumes.
