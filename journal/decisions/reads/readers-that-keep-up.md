# Why readers and relays stayed behind

2027-01-05

Three things were seen on real machines. The readers of everything were 4 to 7 s behind at Harrowgate's rate. After a frozen
leader, relays needed snapshots and those readers stayed 8 s behind. And 5,000 clients held 11,000 connections. A fourth was seen in
the simulator: a replay from an object store did not gain on the log. Figures are simulated, one seed each, unless they say otherwise.

## A striped read had 32 ms of the log in flight

Its window was 8 MiB, and grew only with a ping's *best* time. On a busy network a stripe takes longer than 32 ms, and from the archive
it always does. So the window set the rate, and more connections could not help. The rules that added connections made it
worse: they went by a lag that the reader caused itself, and marked nodes as slow for it. During an election they marked all of them.

Now any read of more than 16 MB/s is striped, over one node for each 16 MB/s and eight at most. Its window holds 200 ms, or four
times as long as a stripe takes to be answered. A node is left out when its stripe holds up the others for 40 ms, and that timeout doubles
as TCP's does. So striping no longer depends on the comparison of lags, and the rules that joined the two are gone. It also spreads 165 MB/s
that used to come from one follower. A quarter of the simulator's seeds stripe even light reads.

| | before | after |
| --- | --- | --- |
| harrowgate.toml on `vms` with eight relays: delivery p99 of the readers of everything, less the append p99 | 287 ms | 54 ms |
| two replays from an object store (20 ms a request), beside 100,000 appends a second | 45,000 entries a second each | level in 2.5 s, from a million entries behind |
| the same with only the 200 ms, and not the stripes' own time | | 89,000 a second each |

Not built: a timeout for each node, from its own history. A node that slows gradually would raise its own limit.

## Readers compared nodes all the time

A comparison began whenever the lag was 15 ms above the least lately seen, which under load is always. On real machines at 115,000 appends a second,
seven nodes held 3,300 connections without comparisons and 9,900 with them. Readers also left the relays, which are always a few milliseconds later, and the
followers' pings went from 6 ms to 12. To remove the comparison was tempting, but it is what takes readers off a slow node.
So the threshold is now six times the reader's usual excess, and at least the 15 ms. A first version *added* three times the excess to the 15 ms. That
kept readers on a follower with 2% loss: the delivery p99 was 20 to 35 ms in two seeds of eight, against 14 at worst. We first blamed another rule, which
dropped a comparison if the lag had passed by the time of the dial. Removing that changed nothing, and it has stayed out.

## Relays lost the log in an election

harrowgate.toml at 100,000 a second with eight relays, and a leader frozen for 3 s, repeated what the real machines did:

    tideline sim --workload FILE --profile vms-good-day --set network.stack_mb_s=700 --set network.connection_mb_s=150 --relays 8 --rate 100000

A relay has the bytes of a frame only while their bundle is in its cache, which held 0.4 s. Once it is further behind than that, it gets each byte twice,
the second time through a window of 2 MiB, and falls until it needs a snapshot. It then sends its readers away, and fills its gap from
followers whose links are full. Four things put relays that far behind.

1. They heard of the new leader only at their next round of visits, up to 400 ms later, while the backlog came as a burst. Nodes now tell them at once.
2. A new source sent whole frames, since it took a relay that it had not fed for one that had just started.
3. They moved to the old leader as soon as it thawed, though it was 300 MB behind. A source must now have been level for 0.6 s.
4. The caches were too small for any failover. Noticing a frozen node takes 0.3 to 0.7 s. The cache of frames could already grow to 192 MiB for a follower,
   and now does so for any frame under a second or two old. The cache of bundles may hold 160 MiB, but drops what lies well before the latest frame, so it usually holds less than it did.

| | relays' snapshots | delivery p99 of entries due 3 s after the freeze | 4 s after |
| --- | --- | --- | --- |
| before | 7 | 3.3 s | 2.9 s |
| with the new striping alone | 3 | 631 ms | 65 ms |
| with all of it | 0 | 54 ms | 37 ms |

A first try at 1 had the relay forget what all nodes had said when its source lost the leader, and ask again. Relays then followed one another in
chains, since each heard the news a visit later than the one before.

## The archive's index was read a block at a time

Each block names its children, so all the blocks that a turn needs can be read a level at a time: 200 blocks in 20 round trips or fewer. The
simulators had made a job's parallel requests one after another, which hid the gain and overstated the problem; their waits now overlap. The archive's lane
runs 32 jobs and not 8, since they mostly wait. In a shortened backfill.toml with that object store, 6 of the 400 readers came level within 6 s before, and now 99% do in 2.0 s.

A sweep then found a read that got nothing for 4.7 s (`--kafka` seed 19278). Its turn reached from the archive into the local segments, and by the time that it came to those they had been
archived and dropped. The job had no hashes for them, so the whole turn was lost, again and again while the archive worked off a backlog. A turn in the archive now ends where the archive does.

## On real machines

[performance.md](../../../docs/performance.md) has the VMs. Readers there still left the relays for the followers, since a relay is always a hop later, until followers had three times as many each. A relay is now
allowed 12 ms. That made it 1.8 times, in single runs.

One run each of two whole workloads at `8953c46`, on a 32-core machine:

| backfill.toml | [before](backfill.md), cut to 26 s | now | target |
| --- | --- | --- | --- |
| the two replays | 2.7 times the live rate | level in 9.0 s, which is about 5 times the live rate | 4 times |
| the 400 | half level in 3.3 s, and 99% in 8.7 | half in 4.3 s, and **99% in 9.8** | 5 s |
| append p99 | 72 ms | **46 ms**; about 14 in the seconds without replays | 10 ms |

The log's own writes had a p99 of 11 ms in that run. Replays now reach the disk through four replicas' turnstiles at once, and nothing was tried against that.

In failover.toml the consumers' longest pauses were 0.9, 0.7, **1.6**, 1.0 and 1.1 s, where [they had been](starved-readers.md) up to 5.8. But the host withheld an eighth of that machine, and the appends fell behind from the first
second, so the run shows only that readers stayed with the log. Replicas reached 1.2 GiB in it, which is over their 1 GiB; the larger cache of frames is up to 128 MiB of that. The old pauses were never reproduced in the simulator,
which has no turnstile, so that the cache was their cause is an inference.
