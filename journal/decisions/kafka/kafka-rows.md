# Kafka's produces as rows

2027-01-08

**The problem.** `harrowgate.toml --kafka` collapsed at 67,000 appends a second, with 14 µs of the leader's turn for each. A produce rode whole, in a bundle of its own,
the turn looked at each to date it, and its producer's row was decoded into a cache that it would leave unused.

**The result.** A 32-core EPYC VM now saves about 122,000 a second, with 7.2 µs of the turn for each. **The target of 150,000 is missed there.** One run on a Xeon carried it.

## The design

- **A produce is a `wire.Row`** once its connection has had a new batch saved. It has no client ID, so those fields hold the producer's mark and what the door knows of its library.
  The names end up as the key of the producer's row, so the turn builds no string. Before that first success a batch rides whole, and its replica still answers retries early.
- **Only the usual case is decided from the row:** the producer's next batch in the same epoch, or the first of a producer that cannot have been forgotten. Anything else is made whole again
  and takes the full rules, so each refusal is still written once. A test decides random produces both ways, with expiries, quotas and every flag, and compares results, frames and rows.
- **A producer's row is changed where it lies.** That had [lost before](../writes/rows-and-orders.md#wrong-guesses-and-what-lost), because it decoded twenty varints twice and moved the rest of its page. The row is now whole words, and keeps its length.
- **The door gathers** a poller's produces in one bundle, as the native door does, and dates them from its `Welcome`.
- **The door's receipts,** which it keeps for each pair of producer and partition unless the client is Java or franz-go, were a dozen objects each. They are one, with no pointers.

A waiting fetch needed nothing: its read stays open from one fetch to the next, so the fan-out stage was serving it already.

## Who takes the produces

With rows, the profile showed that only a fifth of the produces arrived at the leader. Metadata [dealt clients over all nodes](kafka-steering.md), which predates
[native writers' return to the leader](../writes/leader-or-proxy.md). So most appends paid for a hop, four copies and five hashes.

Metadata cannot tell a producer from a consumer. So only a client that is recent enough to follow `PreferredReadReplica` is referred to the leader, and a leader that wants proxies
sends its producers away as a slow node does. The price is that the leader's death now breaks every such producer's connection, and not a fifth of them.
And after a handover they all stay where they are, so one follower forwards everything.

## The receipts used up the user's memory

At the full rate it still collapsed, with the turn only 78% busy. The clients' errors showed why: within a few seconds the leader had hung up on most of them. A connection's receipts count toward its user's
128 MiB of replies, and 2,000 producers of 500 topics pass twice that. Making receipts small had only put it off. A connection of over 32 streams now forgets its successes while its user is short, which leaves it as a new connection would be.

## A fetch costs three messages

A pushed message is one send and one receive. A fetch is two of each, and a request to encode and decode. The fan-out stage gave both the same pace, so the followers' pollers and the generator's consumers took about half of all the cores in use.
A polled read now takes three turns for each message, and in a crowd may be held for 24 ms instead of 8. A few consumers are not held at all. Two and four turns were not tried.
The generator's own code was left nearly as it was: over a third of its time is in the kernel, and the rest is spread thinly.

## Each change

`go test -run - -bench Turn/kafka ./internal/core/state`, in ns an append, two runs each, side by side on a crowded Xeon.

| | all | decide | apply |
| --- | --- | --- | --- |
| before | 3,553; 3,719 | 1,916; 2,041 | 949; 1,035 |
| rows, and producers' rows changed in place | 2,352; 2,303 | 862; 832 | 1,025; 1,000 |
| new rows made in their pages, and partitions remembered | 2,142; 1,892 | 724; 631 | 875; 805 |
| that again, at a busier moment | 2,661; 2,526 | 913; 878 | 1,178; 1,101 |
| planned rows found by the hash that their keys came with | 2,389; 2,389 | 777; 788 | 1,057; 1,053 |

So whole words gained nothing in applying, against my guess. They make the snapshot 36 MiB instead of 25.

harrowgate.toml with `--kafka`, on 24 cores of that Xeon, which other work shared, with the data on tmpfs. Each is one run of 6 to 30 s. Other changes landed between the groups.

| | offered | saved | append p50 / p99, ms | the turn, µs by the clock |
| --- | --- | --- | --- | --- |
| rows, with producers on all five nodes | 105,000 | all | 7.3 / 27 | 7.7 |
| producers on the leader | 105,000 | all | 2.8 / 13 | 7.5 |
| | | | | |
| the same | 150,000 | 131,000; 116,000; 107,000 | a p99 of 9 to 16 s | 5.9 to 7.7 |
| receipts forgotten | 150,000 | 153,000, working off a backlog | 109 / 3,610 | 5.7 |
| three turns for a fetch, and partitions remembered | 150,000 | all | 8.6 / 95 | 4.4 |
| that, for 30 s, beside a build and a sweep | 150,000 | 141,000 | 123 / 18,661 | 5.9 |
| that, beside a sweep | 185,000 | about 115,000 | falls behind | |

**The roofline and the profile.** 150,000 a second allow the turn 6.7 µs. In the fourth row it had about 3.5 µs of processor: producers' rows 1.3, sealing 0.5, the queue 0.45, streams 0.45, and the rest in small parts. The other 2.2 were spent
waiting for a core, I infer, since a trace showed it blocked on nothing. So there is little room, and a backlog drains slowly or not at all. The leader's pollers took 15 µs for each produce, a quarter of it in system calls, and in an overload it allocates
about 8 KB for each. Next would be to move the applying of producers' rows to a stage of its own, and to use requests' buffers again.

## On the EPYC, beside Apache Kafka

Five replicas and the load on one VM and one disk, with the archive on tmpfs. Kafka is 4.4 without fsync, by `compare/kafka/against`. Each figure is one run, and the two systems were not run in turn.

| | saved | append p50 / p99, ms |
| --- | --- | --- |
| steady.toml, at `c4422743` | 150,000 | 5.0 / 10.5; 5.0 / 9.8 |
| Kafka | 143,000; 149,000 | 270 / 490; 312 / 489 |
| harrowgate.toml for 20 s and for 10 s, at `1cb23dc2` | 123,000; 122,000 | 312 / 18,186; 532 / 9,814 |
| the same at 105,000, for 8 s | all, working off a backlog from its start | 86 / 2,583 |
| the native protocol, on that VM | 150,000, with 3.1 µs of the turn | 16 / 62 |
| Kafka, for 10 s | next to nothing in time | 19,530 / 23,003 |
| before the receipts were forgotten: producers on all nodes with 11 cores stolen; on the leader with 5 | 46,000; 72,000 | |

Kafka was at its limit in steady.toml, and its page cache was fresh memory, [which these VMs are slow to supply](../../measurements/kafka-speed.md#kafkas-settings). So that ratio flatters us.
In harrowgate.toml the leader's turn was 89% busy and the machine had about 26 cores in use. The turn was not profiled there.

## Pauses

failover.toml with `--kafka` at half its rate, one run on the same Xeon: the worst producer paused for 32 ms at a handover, 59 at a kill, 661 at a freeze and 669 at a cut. The p99 never came back to its first level, I infer because the producers then wrote through a follower.

An earlier check had seen Kafka writers pause for 5.3 s in `gateways-default` and 6.0 s in `power`. They did not recur: `make promises ROUNDS='power cuts gateways-default --load 0.3 --seed 1110'` had 2.9, 2.6 and 1.6 s.
franz-go's log of the longest gaps shows [the known cause](../../bugs/overload/H7-distant-doors.md#kafka-still-open): it asks one broker after another for metadata, and each that is silent or has no leader costs 0.6 s.
Once a sound one answered, the batch was saved within 70 ms. That would fit the two long pauses, but does not prove it.

## Two doubled batches that were not the rows' fault

Soon after the rows landed, two seeds of `sim --kafka` saved a batch twice, and the rows were the suspect. In both, every decision had been made by the full rules. A connection had counted five failures.
The next batch was saved through another connection, its answer was lost, its producer was forgotten, and its retry came on the first connection, whose count vouched for it.
A count lapses after five minutes, and no row expires sooner, but the simulator's expire in a second or two. A count now also vouches for nothing once an expired row shows a later epoch.
A leader that has restarted since has no such row, so the simulator can still meet this, and a real cluster still rests on the five minutes.
