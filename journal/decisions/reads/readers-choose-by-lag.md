# Readers that leave a slow node, and reads that need several connections

2027-01-04

All figures here are simulated, one seed each.

    tideline sim --workload workloads/slow-follower.toml --profile vms-good-day --relays 2 --rate 15000 --warmup 3

## The problem

A reader left a node only when the node said that it was behind, stopped answering, or (for a relay) answered a ping 200 ms
late. A node that keeps up with the log and is slow to its readers said nothing. And on real machines the readers of
everything fell behind for good, because one connection carried less than the log.

| delivery p99, from a second after the fault (healthy: 21 ms) | follower, before | after | relay, before | after |
| --- | --- | --- | --- | --- |
| 300 Mbit/s | 2,310 ms | 35 | 979 | 21 |
| 100 ms of delay | 1,560 | 35 | 1,090 | 31 |
| 2% loss | 42 | 40 | 25 | 32 |
| a tenth of the processor | 235 | 36 | 169 | 36 |
| 200 ms fsync | 36 | 36 | 19 | 35 |

The faults come one after another, and readers keep off a slow node for 30 to 60 s. The step from 21 to 35 ms is probably the feed's rest
between messages, which grows to its full 30 ms as the remaining nodes get more readers.

## Measuring lag

Options, of which only the last was built:

1. *The times on the entries.* Users set them, to anything.
2. *The round trip of a ping.* It shows the link and the processor, but not a node whose copy is late. Timely pings from 3,000
   readers would also add a tenth to the messages.
3. *How many entries the node is behind.* A node learns that over the very link that is slow.
4. *The leader's clock, by way of the node.* Frames are dated by the leader. Each node keeps the mean lateness with which it applies
   them, and puts its own time, less that, in every message to a reader. The reader subtracts it from its own time. That covers
   the whole way from the leader, and costs six bytes. The clocks' difference is unknown, but
   it cancels between two nodes.

A reader compares only when its lag has risen, with one other node at a time, and moves after two wins 120 ms apart. The rival must
remove half of the excess, so nobody moves when all nodes are slow together. That replaced the rule about late Pongs.

Two things had to change with it. Readers now return to any node that is earlier in their order, not only to relays. Before, three
faults had left four followers with 1,455, 1,238, 307 and no readers. And a relay's share of readers now leaves out the nearly empty ones,
or every healthy relay would count as crowded while one slow one is empty.

At first the clock ran on for as long as the log was idle. A relay that had just caught up on an old frame then seemed late by that
frame's age, for good, and in a test on real processes 48 readers held 320 connections to 8 relays. It now stops 2 s after the last frame.

The price is connections. A stall of the whole cluster makes every reader dial one other node, and up to three if it lasts.

## Striping

With connections of 120 MB/s and Harrowgate's log, the two readers of everything had a p99 of 0.8, 1.2, 1.7 and 2.5 s in
successive seconds. Striped, they had 29, 39, 50 and 46 ms, which was 4 to 9 ms above the appends'.

The other design, not built, gives each connection every n-th block of indexes. It needs fewer requests, but the shares are fixed,
so the slowest connection sets the pace, and changing n restarts them all. Here a stripe is an ordinary bounded read, given to
whichever node has the fewest, so failover and credit needed no new code. It costs about 230 requests a second at Harrowgate's rate.

A batch may be larger than a stripe, and would have been sent once for each stripe that it touches. So a stripe gets the batches that
*begin* in it. A read is striped only after a comparison has shown it to be late, since it then waits for the slowest of its nodes.
A reader cannot tell at first whether the node or its own appetite is to blame, so it leaves the node and takes two others.

A read with large messages now rests for an eighth as long. In 30 ms the whole log makes a burst of 4.6 MB, which takes as long again to send.

## Followers before relays

Readers used to leave the followers alone as soon as there were four relays. On real machines, with the new write path and eight
relays, Harrowgate's append p50 and p99 were 23 and 99 ms (and 34 and 147) with the readers on the relays, and 17 and 45 with
them on the followers. A relay that takes writes sends a copy to every voter, and a follower sends almost nothing. So a follower now weighs as
four relays, and relays take all readers only from 16 on. The tables above were made before this change.

## Not done

- **Short, recurring stalls are missed.** With a 200 ms fsync on two of four followers at 15,000 appends a second, their frames stop for
  up to 130 ms at a time, and the delivery p99 stays near 100 ms against 15. Each stall looks like a hiccup. Giving a rival four more rounds
  changed nothing, and nor did adding to the lag the time for which a node has known that it lacks a commit. Neither was kept.
- Loss on the way out of a node is found slowly, since one reader sees few packets.
- A read that names a node, or has only one to choose from, is never striped. Kafka's and HTTP's readers use none of this.
