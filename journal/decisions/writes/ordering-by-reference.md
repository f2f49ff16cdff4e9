# Any node takes writes, and the leader orders them by reference

2027-01-04

## The problem

On separate machines `a6f969f` carried 58,000 to 70,000 of Harrowgate's 150,000 appends a second, and relays did not help. With
one follower limited to 300 Mbit/s, the append p99 went from 50 ms to 12 s. An append's bytes went through a chain of single
connections: client, deputy, leader, a follower, another follower, a relay. The slowest link set the pace for everyone.

Six mechanisms had been added to shorten or bypass that chain: deputies, Kafka's stand-ins, tethering, the fallback forward,
passing frames on and pacing. `spare_leader` chose between two sets of limits for them.

## The options

All runs are on five 8-core VMs, with eight 4-core relays and ten load machines. They are **single runs of 6 to 10 s** with the
audit passed, on a set with a round trip of about 1 ms. The floor is a program with no protocol that sends the same bytes by
the same route. Cells are the append p50 and p99 in ms, at 150,000 a second.

| design | producers alone | with the readers |
| --- | --- | --- |
| the floor | 6.4; about 20 | 8.6; about 22 (its worst load machine: 13; 47) |
| **the star:** proxies batch, and the leader sends every byte (`1aa45e4`) | carried 101,000, with a p99 of 8 s | not run |
| **by reference:** proxies copy each bundle to every node (`801a821`) | 16.2; 42, then 14.7; 52, then 17.3; 54 | 16.7; 45 |
| the same, with the readers on the relays | | 23; 99 |
| the same, with the readers on all nodes alike | | 34; 147 |
| the same, but relays keep no log (a trial, never committed) | 17.4; 38 | |

The star fails because the leader must send 600 MB/s, and one of these machines moves 450 to 500 MB/s in and out together.
By reference, each node takes in 183 MB/s and sends only its own clients' share.

## What was chosen

A node that does not lead is a *proxy*. It gathers its clients' appends into a bundle, sends that to the leader, and sends a copy
to every other node. The leader orders the appends as before, and sends each frame with references in place of the copied bytes.
A follower rebuilds the leader's exact frame before Raft sees it, so Raft and its proof did not change. The six mechanisms
and `spare_leader` are gone.

- **A reference is the bundle's SHA-256.** A name made of the
  proxy's ID and a counter would be cheaper, but a restarted or hostile proxy could give two followers different bytes under one
  name. Hashing takes about 4% of a node's processor time.
- **A missing copy costs one round trip.** The follower asks the leader for the bytes. Nothing waits for the proxy.
- **Bundles under 4 KiB are not copied.** The leader sends those bytes itself, which saves packets on a quiet cluster. The same
  limit, set to infinity, is the star.
- **Relays get copies too.** Feeding each from a follower would cost the followers 1.2 GB/s.

## Wrong guesses

- *That relays would be the place for readers.* Their links are full of copies. Followers send almost nothing, so readers now
  prefer them.
- *That relays were slow because they write the log.* Taking the log away gained nothing at the median.
- *That the loop's short naps added latency.* Without them the median was 15.6 ms against 16.1.
- The first version asked for a repair by the checksum of a frame's first block, so any repair of a frame over 4 KiB failed
  (`b2c1073`). [breaking-the-write-path.md](../../reviews/breaking-the-write-path.md) has the faults that the simulator then found.

## Where the time goes

The median is about twice the floor's, and the target is 1.5 times. It is close to three pings plus 4 ms. An append crosses the network
six times. A ping between the VMs takes 1.3 to 2 ms under the floor's load and over 3 ms under ours. The likely reason is that we
send more packets, and each VM's traffic passes through one thread on its host.

Not tried: letting followers acknowledge to the proxy, which would save one crossing but would let a node other than the leader decide
what is committed.
