# Zones

2027-01-08

**The problem.** Nothing knew of zones. An independent review measured 5.6 bytes across them for each appended, between nodes alone, and computed 5.9 more for clients. The least for three zones is 2.

**Where a zone is kept.** A field in the membership would be known for a dead voter too, but needs a change of members to correct, and a new stored format. So each node
has it in its config, and tells it in its pulses and visits. The price is that `status` judges the placement only while every voter answers.

## One crossing for each zone

The options for a proxy's copies were compared by arithmetic, for voters placed 2, 2 and 1. Only the last was built.

| a proxy sends its bundle to | crossings, before framing |
| --- | --- |
| every voter and every relay at the top, as in one zone | 3.3, and 0.67 for each relay |
| the leader, and one follower in each zone, which passes it on | up to 2.67 |
| the same, but the leader passes it on in its own zone | 2, but the leader writes offsets into a bundle, so it would have to copy each first |
| **the same, but the leader sends whole frames to the follower beside it** | 2. The leader's link carries one copy of the log |

Relays then get no copies, so each costs its source the whole log, and a follower feeds two and not four. A leader that is alone in its zone feeds one.

These are simulated, with Harrowgate's 154 MB/s of payload, six relays and one seed. [relays.md](../../../docs/relays.md#figures) has the command.

| | MB/s across zones | for each byte | append p50, p99 | delivery p99 |
| --- | --- | --- | --- | --- |
| no zones | 2,429 | 15.8 | 7.0, 8.2 ms | 15.2 ms |
| zones for nodes and clients | 603 | 3.9 | 5.8, 6.6 | 13.4 |
| and stripes kept in the zone | 392 | 2.5 | 5.7, 6.6 | 13.4 |

The cost falls on the followers, which sent 550 to 720 MB/s in the second row and 440 to 540 in the first. The nodes' part and the clients' were not measured apart.

**A wrong guess** was that putting a client's own zone first in its order would be enough. The two readers of everything striped their reads over up to eight nodes, and so over all zones.
A zone is still only an order and no filter, since a reader whose one near node is slow must be able to leave.

## Losing a zone

At Harrowgate's rate, simulated, with the fault's targets `other_zone` and `leaders_zone`:

| cut off | producers' pause | consumers' pause |
| --- | --- | --- |
| a zone with two followers, and all clients in another | 10 ms | 17 ms |
| the same, with clients in every zone, the lost one too | 0.62 s | 1.69 s |
| the leader's zone, with clients in every zone | 0.65 s | 0.94 s |

A reader in the lost zone tries each of that zone's nodes before any other, which is probably the 1.69 s.

## A rack that a Kafka consumer cannot reach

A node serves a consumer for a second after sending it on, which seemed fallback enough. It is not when the dial takes longer than that to fail: franz-go was sent back each time, and read nothing in 30 s.
A connection now tries each node of its rack and one more, and is then served elsewhere for two minutes. A consumer that comes back for new partitions counts too, which costs only traffic across zones.

## Preferred zones

A bias in elections would have entered every sum behind promise 5. A handover afterwards does not. A preferred voter that fails each time that it leads would set off an election
every 10 s, so each replica doubles its wait with each such handover.

## Not done

- Below the rate at which writers leave the leader, and with fewer than four relays, the leader sends whole frames to every follower: about four crossings.
- Kafka's metadata request has no rack, so its producers go anywhere.
- Kafka's groups still all have the leader as coordinator. That rests on one writer for each term, whose changes enter the log in order. A coordinator elsewhere would write through a proxy,
  where a change of unknown outcome can land after a later one. It needs an epoch and a sequence number for each share of the groups, in the log.

## What only real machines can answer

The simulator's TCP has no slow start or back-off, and one machine has no links to cut. How many bytes really cross between three zones? How long do the others' clients pause when
one is cut off under load? And does a relay 80 ms away keep up with Harrowgate's rate over the kernel's TCP? Five voters, nine relays and gateways, a standby and six load machines can say.

## What they answered

Five 8-core voters, and six relays and three gateways of four cores. It was a poor set: hosts withheld 4 to 5 cores from one voter, and in the second run from three. Harrowgate was scaled down to fit. Single runs, whose audits passed.

| | measured | target |
| --- | --- | --- |
| bytes across zones for each appended, at 60,000 and at 30,000 a second | **6.0; 5.3** | 3 |
| of which clients' | 0.02; 0.07 | |
| longest pause of a writer, as each zone's nodes were cut off, at 30,000 | **1.2; 2.1 with the leader; 1.8 s** | 1 s |
| of a reader | **1.6; 1.5; 1.9 s** | 1 s |

Proxies' copies and the leader's references alone come to about 3.3 for each byte of payload, since an append of 1,024 bytes is 1,190 in a bundle. Most of the rest was whole frames into the zone whose only follower was starved.
The pauses include the lost zone's own clients, which were left running and had to move, so the target's figure for the others alone is not known.
After the third cut some appends took 5 s, and a reader of everything on a starved machine was 20 s behind.

A standby 80 ms away took 178 MB/s at 150,000 appends a second. Over 15 s its lag was 0.10 to 1.64 s, 0.30 at the median, and rising. Some seconds after the load it changed source and needed a snapshot.
A shorter run, whose audit I cut short, had 0.13 to 0.73 s. So it carries the rate with little to spare, and a long run is still owed.

## Where the bytes went

I had blamed the starved follower, and the model had agreed with the target, but only at the full rate. At 30,000 appends a second it showed most of the excess with no fault at all.
**A proxy copied no bundle under 4 KiB,** and at that rate up to half were smaller. The leader then sent their bytes to each follower in another zone. Compact frames also repeated each append's row and names, which the bundle has.

| bytes across zones for each appended: producers alone, six relays, three gateways | profile `vms` | `zones` |
| --- | --- | --- |
| as it was, in runs with two slowed followers | 3.5 | 4.6 |
| across zones, bundles are copied from 512 bytes | 2.8 | 2.9 |
| and frames refer to rows and names too | 2.6 | 2.7 |

The least is 2.3, since an append of 1,024 bytes is 1,190 in a bundle. At 10,000 a second each bundle has about one append, and the model gives **3.2.** Shorter entries will cost more still.

## The leader's zone

In the model the others' readers paused for 0.98 s, where the election took 0.59. When its follower lost the leader, a relay turned to a follower in the lost zone, whose last word had been that all was well.
A relay now follows only a node that has answered since the trouble began. That gave 0.59 s.

## On real machines again

Harrowgate at 60,000 a second for 60 s, with 12 edges. Each zone's nodes were cut off for 4 s in turn, and its clients left running.

| | a starved set, before [edges were pooled](edges.md#one-edge-for-each-stream) | a sound one, after |
| --- | --- | --- |
| audit | I cut it short at 99% | passed |
| bytes across zones for each appended, clients' included | **3.5** | 2.5 |
| of which from gateways; from voters | 2.2; 0.7 | 2.3; 0.2 |
| the others' longest pause, writers' and readers': a zone without the leader | | 0.07; 0.12 s |
| the leader's zone, twice | appends' p99 was **1.2 to 1.5 s** in the worst second | 0.77; 0.74, and 0.73; 0.72 |
| the lost zone's own clients | | 1.12; 1.90 |

The full rate was not tried across zones. A follower there takes the log in, passes half on, and sends a relay all of it, which is more than these links carry.

The standby had a whole minute at 150,000 a second, 80 ms away, with producers alone on the starved set and no audit. Its lag was 0.10 s at best, 0.23 at the median and 2.0 at worst.
**It needed seven snapshots.** Each leaves a gap for some seconds, which the lag does not count. It lagged most at the start, and while its host withheld two cores.
