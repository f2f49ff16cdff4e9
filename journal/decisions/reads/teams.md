# Teams: each relay sends the log about once

2027-01-10

## The problem

An independent review counted each node's bytes with 80 relays. The busiest took in 1.05 times the log and sent 4.15, and gateways sent each byte 23 times between them.
So on links of 400 MB/s the [tree](relay-tree.md) was full at 65,000 appends a second, while three quarters of its nodes sent nothing. The goal: no node moves more than 2.5 times the log, in and out together.

**The roofline.** Every relay takes the log in once, so on average each sends it once: 2.0. A write through a node costs it five more copies of its share, and readers their own bytes.

## The options

| design | busiest relay sends | hops at 100, 1,000 | verdict |
| --- | --- | --- | --- |
| the tree, four children each | 4, and copies of writes | 3, 4 to 5 | Measured below. |
| two children each | 2 | 4, 7 | 3.0 in all. Not built. |
| a chain from each follower ([patch](teams-chains.patch)) | 1 | 25, 250 | Built, and measured below. |
| feed a node only what is read beneath it | | | A relay is there to keep the whole log. Edges already do this. |
| stripes, each with its own tree | 1 | 4, 5 | By argument only. Each relay needs a source, visits and mending for each stripe, and the trees need even numbers of inner nodes, which no node knows. |
| children pass frames to each other, and all may have children | 1.75 with four | 6, 8 | 2.75 in all, by arithmetic. |
| **the same, where a third may have children** | 1.2 | 6, 10 | Chosen. |

The chosen one is stripes whose trees are two hops deep. The source picks a passer for each message, the least loaded, so there is nothing to agree on.
The old tree stays for all else: beacons, reads, snapshots, erasures and the census. With *n* members of which *b* have children, each sends (*n* - 1 + *b*) / *n*.

## Figures

Single runs. In the model, 100 relays, entries of 16 KiB, links capped each way, and the top 16 relays taking the writes:

| design | link, log in MB/s | busiest relay in + out | delivery p99 |
| --- | --- | --- | --- |
| the tree | 3,125, 33 | 1.0 + 5.1 | 6 ms |
| chains | 20, 10 | | 5.4 s. They had not settled 3 s after the start, so this says more about how slowly they form. |
| teams | 20, 10 | 1.1 + 1.5, in whole MB/s | 93 ms |
| teams | 50, 33 | 1.09 + 1.45 | 126 ms |
| teams | 100, 66 | 1.08 + 1.42 | 103 ms |

The last two fill the busiest link to 94%. Their busiest relays are at the top, with more than their share of 200 uneven writers.
Real processes on a 32-vCPU VM that lost about three cores, with 100 relays and links of 20 MB/s, before the window followed the log's rate:

| design | log in MB/s | busiest relay in + out | delivery p99 |
| --- | --- | --- | --- |
| the tree | 2 | 1.03 + 5.69 | 92 ms |
| the tree | 5 | 1.12 + 4.16, which is a full link | 3.9 s |
| teams | 5 | 1.15 + 1.56 | 145 ms |
| teams | 12.5 | | It collapsed, and did not recover. |

## Wrong guesses

The steady state worked at the first try. Every fault on a capped link then collapsed it, and each cause was a burst from the source, whose link has little to spare.

- **The source can send what a dead passer owed.** That is a copy for each member. With a tenth of 100 frozen, at half of the links' rate, readers paused for 19 s. It now deals those frames again, once.
- **Orphans can be sent their backlogs.** Ten come at once. They now wait 20 ms for each other, and are dealt to together. With the former, and with one relay at a time sent up to a vacancy, the pause was 0.95 s.
- **The usual window will do for a backlog.** It is seconds of a slow link. Beacons and frames came late, children left, and each new source sent the backlog again. Sixty relays never recovered, and starved the voters' links.
  The window now follows the log's rate. The same run then paused readers for 0.73 s. That change came with those on shunning and vacancies, and they were not timed apart.
- **Those behind can share a window.** Then none gains on the log. One group then went at a time.
- **A member may shun any passer.** In an overload all are shunned. Now it shuns a third at most, and the source sends only a quarter more for that.
- **A vacancy should be filled at once.** Every relay that writes saw it, and came.
- **A newcomer shows the team's key within 80 ms.** On real processes with full links it did not, and was then sent a whole window as of old.
- **The samples stay fair.** Four relays now have all the rest below them, so a replica knew 128 of 284. Those four now report 128 each.

The scenario `team` was twice staged wrongly before it was first committed to the main line: it handed over before there was a leader, and awaited removal from an archive that had no limit.

## The collapse on capped links

As first built, teams did not hold on real processes with capped links. These runs had 30 to 60 relays on four cores of a crowded machine. Every finished audit passed.

| link, log in MB/s | change | delivery p99 | others' pause when a tenth froze |
| --- | --- | --- | --- |
| 6, 3 | no backlog before the key | 1.7 s | 2.6 s, and appends timed out |
| 6, 3 | one group catches up at a time | 2.9 s | 1.1 s |
| 9, 3 | the same | 3.2 s | 1.7 s, and appends timed out |
| no cap, 3 | the same | 0.32 s, with the busiest relay at 1.30 + 1.68 | 0.73 s |

The model showed the same with no fault at all, once a run lasted more than a few seconds. Counting each source's bytes by their reason found the main cause, which was not the one that had been guessed.

- **Dealing again fed itself.** A passer that is only busy looks late. All that it owed was sent again, which made the next one late. Sources repeated 50 to 100% of the log.
  Repeats on suspicion are now rationed to a sixteenth of the log. Those for a passer that has gone, or a member that has stood still for an election timeout, are not.
- **A late member had to overtake the log.** It is now dealt new frames at once and holds them, so its backlog is fixed. Backlogs have a smaller window, and the smallest goes first.
- **Relays took the leader,** since its idle link answered first. They now give followers 200 ms.

The model, with 40 relays, a log of 3 MB/s and links of 6, where a tenth freeze for 2 s. Single runs, each change on top of the last:

| design | append p99 | others' greatest lag | with no fault |
| --- | --- | --- | --- |
| the tree | 481 ms | 4.3 s | 4.2 s |
| teams as first built | not run with 40; 3.5 s with 60 | 5.3 s with 60 | 3.8 s |
| new frames to late members | 536 ms | 3.7 s | 2.9 s |
| less work for passers that others wait for | 350 ms | 2.6 s | 4.9 s |
| rationed repeats | 321 ms | 1.9 s | 1.3 s |
| late passers spared, and the leader avoided | 368 ms | 2.7 s | 1.3 s |
| **the same, without "less work"** | 157 ms | 0.8 s | 0.4 s |

So the feedback was a wrong guess. Frames overtake each other even among equal passers, and it took that noise for slowness: some relays sent 2.2 times the log. It did the same with a threshold of 80 ms.
Sparing late passers and avoiding the leader showed no gain by themselves. Having level members send a backlog from their caches was not built.

With links of 7.5 MB/s, the others' greatest lag, and the append p99:

| fault, for 2 s | the tree | teams as first built | teams now |
| --- | --- | --- | --- |
| a tenth freeze | 0.3 s, 168 ms | 0.3 s, 153 ms | 0.3 s, 79 ms |
| a tenth crawl | 2.4 s, 565 ms | 0.3 s, 340 ms | 0.6 s, 177 ms |
| three tenths freeze | 4.1 s, 826 ms | 2.6 s, 601 ms | 0.6 s, 348 ms |
| a follower freezes | 2.3 s, 402 ms | 2.2 s, 129 ms | 2.0 s, 113 ms |

Real processes on a 32-vCPU VM, with 40 relays, a log of 3 MB/s and a tenth frozen for 4 s. Three runs of each, in turn, with the two caps side by side:

| link in MB/s | design | others' pause | append p99 | delivery p99 |
| --- | --- | --- | --- | --- |
| 6 | the tree; its third run did not end in 42 s | 0.24 to 0.36 s | 274 to 343 ms | 415 to 877 ms |
| 6 | teams now | 0.24 to 0.29 s | 332 to 348 ms | 573 to 647 ms |
| 9 | the tree | 0.20 to 0.22 s | 132 to 321 ms | 90 to 337 ms |
| 9 | teams now | 0.15 to 0.24 s | 318 to 322 ms | 137 to 363 ms |

So at that size teams hold, and are no better than the tree, in which few of 40 relays have four children. Teams as first built were not run there.

## What is not met

- Nothing caps the rate that a follower gives relays. Only the bytes in flight are bounded, to a fraction of a second of the log. So relays can still slow appends on a full link.
- The relays at the top also take the writes, and a source does not know that cost. On links of twice the log the busiest are nearly full with no fault.
- With a follower frozen on such links, others lagged by 4.3 s, and the append p99 was 408 ms.
- A follower that has thawed does not say that it is behind, so relays move to its vacant places and lag with it. That is the last row above, in the tree too.
- A run of 1,000 relays in the model did not end in 75 s, so their delay is not measured.

## What it costs

- A death now pauses the dead relay's team and all below it, and not only its own subtree.
- A follower that feeds relays sends the log once. Before, it sent references, and each writer's node sent up to 16 more copies.
- Members believe each other, so a relay that is broken into can forge frames for its team. The key keeps other relays out.
- A passer sends its nine copies in turn, so a frame of 1 MiB takes 23 ms for each level on a link of 400 MB/s. Cutting frames into pieces would cure that, and was not tried.
- Four places for each remain for a cluster that has not finalized format 9, and go with that gate.
- On separate machines the followers' links could not afford the log twice, so [copies of bundles are back](../../measurements/separate-machines-with-an-archive.md) while there are fewer relays than replicas.

## One kind of node without a log

An edge already was a gateway, but writers were not told of it. They now are: of all edges in a small cluster, and in a large one of about 16, picked by ID. From 16 relays on, those at the top take the writes, at 5/16 of the log each.
Making gateways serve readers would have changed running clusters, and clients of the last release tell the kinds by ID. So IDs from 9001 keep their meaning, and only the choice is gone.
