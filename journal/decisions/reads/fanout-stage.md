# The fan-out stage

2027-01-08

Waits are p50 / p99 in ms. Each figure is one run unless it says otherwise.

## The problem

The median delivery trailed its append by 10 ms even when all was well. Most of that was by design. A read rested between messages for up to 18 ms,
and reached that limit with 256 readers a node. Harrowgate has 750, so the mean entry waited 9 ms.

The rest was so long because a message was dear: it was planned through the stream index, on the thread that stores and acknowledges frames.
That took 1.4 µs of a follower's turn for each append.

## The roofline

The cost is in messages. A reader whose stream has λ entries a second, and who rests for P, gets 1 / (P + e^(-λP) / λ) of them. For Harrowgate, by that arithmetic:

| rest | messages a second | the most that it adds |
| --- | --- | --- |
| 18 ms | about 140,000 | 18 ms |
| **8 ms** | about 245,000 | 8 ms |
| none | up to 900,000 | 0 |

A message's send is a fifth of a follower's time, and that is TCP's own work. The target allows a delivery 10 ms more than its append, so the rest is 8 ms.
The floor sends each reader something every 20 ms, so its cores leave out two fifths of these messages.

To hold back a quiet stream's first entry as well would save 30% of the messages at the same worst case, and double the median's wait. That was not built.

## Options

| | verdict |
| --- | --- |
| Only shorten the rest | It nearly doubles the readers' work on the turn. |
| Lend the state and the feed to another thread, under a lock | An independent review's prototype. It raced, and the simulator could not drive it. |
| Move the state and the whole feed to a stage | The leader decides against the state, and upkeep reads it, so both would cross the boundary. Not built. |
| Keep recent batches by stream, on the turn | Cheap, but the turn's cost still grows with the readers. Not built. |
| **A stage that sees only frames, and borrows the reads that have caught up** | Chosen (`903f85d4`). |

A read at the tail needs no index: what it is to get is in the frames as they commit. All that is hard stays in the feed: starts, barriers, the disk, trims,
topics, and a read that lacks credit. The stage returns a read when it meets any of those. So a linearizable read is decided where it always was.

- **One list for each stream,** however many read it. It is a chain of runs that only readers point into, so the collector trims it, and an idle stream holds no frame.
- **Order.** The stage waits for the courier to pass the feed's last message before it sends the next. It reports a returned read only after its own messages have gone.
- **Memory.** Each read has its own credit, so the stage could bury a connection before the turn heard that it was clogged. It stops at 16 MiB that the turn has not noted.
- **Applying stays on the turn.** It is 4% of a follower's time, in slices that yield to the write path.

## Measured

harrowgate.toml for 6 s on a 32-core EPYC VM, at 150,000 a second. The floor had 1.8 / 2.8 on 7.8 cores. The generator and the replicas kept 25 of the 32 busy.

| | append | delivery | a follower's turn, µs an append | its cores |
| --- | --- | --- | --- | --- |
| **the stage, 8 ms** | 15 / 67 | 28 / 167 | 3.1 | 2.8 |
| that, while profiled | 78 / 3,668 | 100 / 3,695 | 3.6 | 2.9 |
| 18 ms | 14 / 66 | 31 / 114 | 3.0 | 2.6 |
| 4 ms | 19 / 60 | 30 / 101 | 2.6 | 2.6 |
| 8 ms, with the stage run on the turn | 16 / 132; 17 / 137 | 27 / 198; 30 / 226 | 3.9; 4.1 | 2.7; 2.8 |

So its own thread takes 1 µs an append off the turn, and in these runs halved the append's p99. **The targets for delivery and for cores are missed.**
The median still trails by 11 ms with a rest of 4. The generator stood at 9.1 to 9.3 cores in every row, with five threads for 3,000 readers,
so the suspect is its reading. At 100,000 a second the median trailed by 5.7 ms.

On four busy cores, with 10,000 a second and 1,200 readers, the median trailed by 3.2 and 4.1 ms before, and by 1.4 to 2.8 in six runs after. The followers'
cores were 1.36 and 1.48 before, and 1.28 to 1.45 after.

A follower's time at the full load: pollers 38% (sending 21, encoding 6), the turn 10, the stage 10 (waking pollers 2, reading frames 4), the collector 6, and Go's scheduler and monitor 11.

**Rounds of 1 ms.** A busy stage now lets frames gather, and so wakes the pollers less often. On the four cores the followers took 1.17, 1.26 and 1.39 against
1.41, 1.28 and 1.45, in turn. That is within the noise, and it was not timed at the full load.

## The other ways out

| on that VM | | what limits it |
| --- | --- | --- |
| `--kafka` | no figure | The one run was spoilt by a fault in the generator. A follower's fetches no longer check lent batches again, nor copy those of `_all`. That gain was not measured. |
| `--tls` | saved 129,000, p99 7 s, with followers at 5 cores | Not profiled there. On four cores, readers that lagged dialled other nodes, and the handshakes took 15% of the generator. |
| linearizable reads | 8 / 28, beside appends at 15 / 67 | Nothing was changed. |
| slow-follower.toml | append p99 of 20 to 52 during each fault; readers paused 150 to 630 | 1.8 s after the slow disk recovered, while that follower filled in. Not traced. |

A reader now drops a comparison of nodes if its lag has passed by the time that it would dial. Before, any stall of 15 ms cost a handshake for every reader.
A test shows that, but `--tls` was not timed again. A lag that lasts still costs each reader up to three.

## Wrong guesses

- **That the rest was the whole of the 10 ms.** It was at lower loads. At the full load, cutting it by 14 ms moved the median's gap by 5.
- **That a `Cancel` reaches the feed in its own round.** It waits while a wide append is half applied, and the stage went on sending. Two of the first 300 seeds showed it. A deferred event now recalls its connection's reads.
- **That only a `Trim` trims.** Deleting a topic does too. That was found by reading, and a planted bug that ignores trims survived 600 seeds: a trim must fall inside a read's rest. A unit test covers both instead.
- **That a reverted replica halts at once.** It first saves its verdict, and its replies are dropped meanwhile. Its orders were not, so the stage could have gone on from a message that was never sent. Found by reading.
- **That a batch sent twice would show.** Clients drop it, so that planted bug survived too. The simulator now checks each of the stage's batches against its message's range.

## Two stalls of a replay

The simulator's check of starved readers found both, with `--kafka`.

- A part that did not fit the reader's credit waited for more, which a reader need not grant while it has some. The replay now sends what fits. 2% of seeds met that.
- Each look in the index was eight times the last, however long that had taken. With tiny blocks the second took over 8 s, while the reader had nothing (seed 2136 at `7b8d88bc`).
  A replay now gives up such a look once the reader has waited for twice the last one's time, and keeps to the smaller size.

## Later: holding a read before its message

The 30% that was left above has been built. A read used to rest after a message, so a quiet stream's first entry always went alone. It now waits for its turn
*before* the message, so it gets 1 / (P + 1 / λ) of them: about 180,000 a second for Harrowgate by that arithmetic, with the same worst case. Holds end together on a grid of 2 ms, so a poller
wakes 500 times a second and not 1,000.

- With one line of turns for all, a user with one read was held behind another's crowd, which an existing test caught. Each user now has an equal share.
- A read of the whole log that once got a small message rested for 8 ms, gathered more than a chunk, and went back to the feed, on the replica's turn. A heavy read is now never held.
- Stripes that had not begun copied every batch of their stream and then dropped them all. `gather` made a quarter of a follower's garbage, 140 MB/s. Runs are now cut to the range first.

The figures are in [the-slowest-percent.md](../../measurements/the-slowest-percent.md).

The hold is now 16 ms, and no longer follows the stage's waits for a core. See [the-rest-of-the-wait.md](../../measurements/the-rest-of-the-wait.md).
