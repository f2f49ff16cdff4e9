# What grows with the relays

2027-01-08

## Copies

**The problem.** Relays already formed a tree that mends itself ([relays.md](relays.md)), but it carried only references. Every proxy sent each bundle to every relay.
An independent review measured 12,783 connections and 128 bytes sent for each appended, with 100 relays. Every relay was also sent the list of all 2.5 times a second.
And of 300 nodes, 44 never became ready, with no word of why.

| who gets a proxy's copies | verdict |
| --- | --- |
| every relay | A proxy's bytes and connections grow with the cluster. |
| no relay | Each follower then sends the log up to four times, on a link that appends wait for. Small clusters would get worse. |
| **the relays that followers supply: four for each** | Chosen (`0238a863`). Nothing changes up to 16 relays, and the rest get whole frames from a relay above. |

Both ends work that out from their own list of relays. While two lists differ, a frame needs a repair or a copy is wasted.

With three voters and 60 relays in virtual time, no node sends an append more than 10 times, where its proxy used to send it 62. When six relays with others below them die,
all the rest have the next append within 2 s (`TestNoNodeSendsMoreForEachRelayAndTheTreeMendsItself`).

## A tree that no node knows whole

That left a limit of 256. Every relay visited every voter, every node and client held the list of all, and each relay worked the tree out from that list. So one death renumbered everyone after it.

These were compared by argument, and only the last was built.

| option | verdict |
| --- | --- |
| the leader keeps the tree, or the log does | The leader's load grows with the cluster, and nothing mends during an election. |
| a parent follows from the ID | It needs no messages, but it needs dense IDs and everyone's address, and knows nothing of zones. |
| gossip over a random graph, pruned to a tree | It mends well, but bounds neither depth nor a node's bytes, and frames would come twice while it mends. |
| **sources have a few places, and refer the rest** | Chosen. Package `relay` describes it. |

One field, the referral, places newcomers, sheds orphans that were let in, lifts heavy subtrees, and joins a zone's two entrances. A relay that is referred keeps its source until the next has answered.

Clients get a sample, drawn in proportion to the subtrees' sizes, as in RanSub. Having them walk down the tree would be exactly even, but cost five connections each, most of them near the top. They now take two.

With only the tree's own code, in virtual time, and all relays starting at once (`TestNoNodesCostsGrowWithTheCluster`, once with 3,000 added):

| relays | 10 | 100 | 1,000 | 3,000 |
| --- | --- | --- | --- | --- |
| depth | 1 | 3 | 5 | 6 |
| nodes that a voter, and a relay, sends to | 10, 5 | 16, 9 | 16, 9 | 16, 9 |
| their bytes a second, when idle | 2,300, 1,700 | 6,900, 8,300 | 6,900, 10,500 | 7,000, 10,600 |

When a tenth of 1,000 lose power, 124 to 213 live relays are below a dead one, and pause for up to 430 ms. So a death does pause more than that relay's own readers. Only a second source for every relay could prevent that, at twice the bytes.
[test/tree](../../../test/tree/README.md) has the figures for real processes. With 100 relays they hold about 920 connections, where there were 12,783.

## Wrong guesses

- I gave the driver only the addresses of the nodes that a relay visits. Its copies to the other relays at the top were dropped, and each frame waited 40 ms for a repair. No simulator had addresses, so only real processes showed it: delivery p50 was 44 ms, and then 7.
- A relay's share of readers counted the relays at the top, which readers leave to writers. With under about 80 relays all the others would then count as crowded. That was found by arithmetic.
- A reader used to move to any relay that came earlier in its order. With samples there is always one. On a starved machine 2,000 readers then spent most of their time dialling. They now move only when asked to, or for lag.

## What only real machines can answer

Does the delivery p99 of 100,000 consumers stay within three times that of 3,000, when each of four hops is a small machine whose host steals time? The simulator models no cost for a connection's start, and on one machine all hops share the same stalls.
And how long do readers pause when a tenth of the machines lose power, so that nothing refuses a connection and TCP backs off?
The brief asks for 1,000 machines, and on one machine 1,000 processes leave no cores for 100,000 readers. The scripts were first proved on 21 machines.
[a-crowd-in-trouble.md](a-crowd-in-trouble.md) has the answers.

## Past a silent source

Those below a dead relay waited for an election timeout, 400 ms.

| option | verdict |
| --- | --- |
| two sources for everyone | Twice the bytes, and when a tenth die, one in a hundred loses both. Not built. |
| a spare source that is visited all the time | Twice the visits, to save one dial. Not built. |
| **after one missed beacon, ask two ancestors and three strangers, and follow one that is further on** | Chosen. It costs nothing while all is well. |

In virtual time, with round trips of 40 ms, orphans have a new source after 120 to 140 ms, and 180 at most. Asking only once left 300. So did going back to the dead source, which still counted as in touch: 260.

**A wrong guess:** that a mistaken move costs little. In an overload every source is late, and edges moved several times a second. There is now one search in 10 s, and an edge counts its tunnel's data as a sign of life.

## Spreading the edges

On real machines five of eight edges sat at the relay that was ready first, and two relays of four had none. An edge now compares its relay with a random one, ever less often, and moves if that has two edges fewer.
In virtual time 264 edges end up five to seven at each of 44 relays, and none at the top, which readers leave alone. At first an edge acted on any fresh beacon, and with two relays they moved in herds.
