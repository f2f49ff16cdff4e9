# Kafka's produces as rows

2027-01-08

**The problem.** `harrowgate.toml --kafka` collapsed at 67,000 appends a second, with 14 µs of the leader's turn for each. A produce rode whole, in a bundle of its own,
the turn looked at each to date it, and its producer's row was decoded into a cache that it would leave unused.

## The design

- **A produce is a `wire.Row`** once its connection has had a new batch saved. It has no client ID, so those fields hold the producer's mark and what the door knows of its library.
  The names end up as the key of the producer's row, so the turn builds no string. Before that first success a batch rides whole, and its replica still answers retries early.
- **Only the usual case is decided from the row:** the producer's next batch in the same epoch, or the first of a producer that cannot have been forgotten. Anything else is made whole again
  and takes the full rules, so each refusal is still written once. A test decides random produces both ways, with expiries, quotas and every flag, and compares results, frames and rows.
- **A producer's row is changed where it lies.** That had [lost before](rows-and-orders.md#wrong-guesses-and-what-lost), because it decoded twenty varints twice and moved the rest of its page. The row is now whole words, and keeps its length.
- **The door gathers** a poller's produces in one bundle, as the native door does, and dates them from its `Welcome`.
- **The door's receipts,** which it keeps for each pair of producer and partition unless the client is Java or franz-go, were a dozen objects each. They are one, with no pointers.

A waiting fetch needed nothing: its read stays open from one fetch to the next, so the fan-out stage was serving it already.

## Who takes the produces

With rows, the profile showed that only a fifth of the produces arrived at the leader. Metadata [dealt clients over all nodes](kafka-steering.md), which predates
[native writers' return to the leader](leader-or-proxy.md). So most appends paid for a hop, four copies and five hashes.

Metadata cannot tell a producer from a consumer. So only a client that is recent enough to follow `PreferredReadReplica` is referred to the leader, and a leader that wants proxies
sends its producers away as a slow node does. The price is that the leader's death now breaks every such producer's connection, and not a fifth of them.

## Two doubled batches that were not the rows' fault

Soon after the rows landed, two seeds of `sim --kafka` saved a batch twice, and the rows were the suspect. In both, every decision had been made by the full rules. A connection had counted five failures.
The next batch was saved through another connection, its answer was lost, its producer was forgotten, and its retry came on the first connection, whose count vouched for it.
A count lapses after five minutes, and no row expires sooner, but the simulator's expire in a second or two. A count now also vouches for nothing once an expired row shows a later epoch.
A leader that has restarted since has no such row, so the simulator can still meet this, and a real cluster still rests on the five minutes.
