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
- **Those behind can share a window.** Then none gains on the log. One group now goes at a time.
- **A member may shun any passer.** In an overload all are shunned. Now it shuns a third at most, and the source sends only a quarter more for that.
- **A vacancy should be filled at once.** Every relay that writes saw it, and came.
- **A newcomer shows the team's key within 80 ms.** On real processes with full links it did not, and was then sent a whole window as of old.
- **The samples stay fair.** Four relays now have all the rest below them, so a replica knew 128 of 284. Those four now report 128 each.

The scenario `team` was twice staged wrongly before it was first committed to the main line: it handed over before there was a leader, and awaited removal from an archive that had no limit.

## What is not met

The bytes are as planned, and the model holds through a frozen or crawling tenth at half of the links' rate. **Real processes with capped links do not reliably hold.**
After the fixes above they were run only with 30 to 60 relays on four cores of a crowded machine, so starvation cannot be told from design. Every finished audit passed. Two runs were too overloaded to be audited.

| link, log in MB/s | change | delivery p99 | others' pause when a tenth froze |
| --- | --- | --- | --- |
| 6, 3 | no backlog before the key | 1.7 s | 2.6 s, and appends timed out |
| 6, 3 | one group catches up at a time | 2.9 s | 1.1 s |
| 9, 3 | the same | 3.2 s | 1.7 s, and appends timed out |
| no cap, 3 | the same | 0.32 s, with the busiest relay at 1.30 + 1.68 | 0.73 s |

In each capped run a follower's link was full. A stall of 600 ms sends a relay's children to the followers, and there they stay until the load ends. The likely cause is arithmetic: a group that is behind is a second stream from
the source, which must outrun the log, so the source needs well over twice the log's rate. The next step is to deal new frames to a late member at once, which costs the source nothing, and to have the other members
send its backlog from their own caches. Followers should also bound what they give relays, so that commits never wait for that. A run of 1,000 relays in the model did not end in 75 s, so their delay is not measured.

## What it costs

- A death now pauses the dead relay's team and all below it, and not only its own subtree.
- A follower that feeds relays sends the log once. Before, it sent references, and each writer's node sent up to 16 more copies.
- Members believe each other, so a relay that is broken into can forge frames for its team. The key keeps other relays out.
- A passer sends its nine copies in turn, so a frame of 1 MiB takes 23 ms for each level on a link of 400 MB/s. Cutting frames into pieces would cure that, and was not tried.
- Copies of bundles to relays, and four places for each, remain for a cluster that has not finalized format 9. They go with that gate.

## One kind of node without a log

An edge already was a gateway, but writers were not told of it. They now are: of all edges in a small cluster, and in a large one of about 16, picked by ID. From 16 relays on, those at the top take the writes, at 5/16 of the log each.
Making gateways serve readers would have changed running clusters, and clients of the last release tell the kinds by ID. So IDs from 9001 keep their meaning, and only the choice is gone.
