# How a client chooses the node that it writes through

2027-01-04. The place of the leader has since [changed](leader-or-proxy.md).

## The problem

Any node takes writes ([ordering-by-reference.md](ordering-by-reference.md)). Before, a client stayed with its deputy however slow that
was, so one slow follower took the append p99 to 12 s.

## The rule

Each client ranks the nodes by a hash of its own, and uses the first that works. Each result says how long the write spent at the leader.
The rest is the route's overhead. When that is high, the client pings two other nodes, and moves if one would save at least half of it.
A cluster that is slow everywhere makes nobody move. No node has to know that it is slow, and no client has to be told.

## What failed

- **Treating the leader as one more node.** Under load it always looks fastest, since it saves a round trip. On five VMs with no relays,
  clients gathered on it until its link was full, and 100,000 a second fell to 62,000. It now comes last, unless it has at most 16 light
  writers, or is the only node near the client (`43a7800`).
- **Treating a long wait as a failure.** In an overload every client dialled every node, which made the overload worse. A node's answer to
  a ping now says whether it is saving writes, and a client whose node is saving stays (`24d54d4`).
- **Moving on one slow write,** or on a late result from the node before (`651b91c`).
- **Comparing with an idle node's last latency,** which was from before the links became slow (`591e669`).

## Measured

One run at `591e669`, on five 8-core VMs with eight relays, at 90,000 appends a second with the readers. Each fault lasted 5 s. The healthy
append p99 was 48 ms, so the target of 1.5 times is 72.

| the slow machine | append p99 from 1 s after it began, ms |
| --- | --- |
| a follower, 2% loss | 54 |
| a relay, 100 ms of delay | 73 |
| a relay, 2% loss | 78 |
| a follower, 300 Mbit/s | 81 |
| a relay, 300 Mbit/s | 84 |
| a follower, 100 ms of delay | **159** |
| the leader, 100 ms of delay | **1,820**; it was replaced after about 2 s |

So one slow machine no longer costs seconds, but most rows miss the target. The two readers of everything fell 1 to 6 s behind at the first
fault, and stayed there.

## The cost

A client that moves first waits for its writes in flight, so that they cannot overtake each other. And on one machine a proxy is only
an extra hop, whose copies take processor time from the other replicas.
