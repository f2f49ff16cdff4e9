# Work off the turn

2027-01-08

**The problem.** On a 32-core EPYC the leader's turn took 3.1 µs an append at Harrowgate's load, against a target of 0.5. The replicas took 15 cores, against 1.5 times the floor's 7.8.
positions.toml saved 872,000 to 989,000 of its million a second, with a p99 of 2 to 5 s.

**The result.** positions.toml meets its target only on a quiet host. Three whole runs at `632bea5e` had a p99 of 18 ms with no cores stolen, 36 with 0.9, and 15 s with 1.9, when it saved 833,000 a second
and the generator was itself 5 s late. The turn is 83% busy at best, which leaves too little room.
**The turn and the cores are missed as widely as before:** 3.0 µs, and 15.5 to 16.5 cores.
All runs here have their data on tmpfs.

## The turn: profile and roofline

`perf` on that EPYC before these changes, in ns of processor time for an append.

| | harrowgate.toml | positions.toml | the least that it could be |
| --- | --- | --- | --- |
| deciding | 330 | 220 | about 100, by [the model](rows-and-orders.md) |
| packing index blocks, and other chores | 80 | 60 | 20 |
| sealing | 410 | 115 | 280 to copy and hash a KiB; nothing on another thread |
| applying | 460 | 290 | about 100; nothing on another thread |
| the queue, and answers | 270 | 100 | next to nothing |
| for each turn, frame and acknowledgement | 1,030 | 120 | 55 µs a turn, so 370 at Harrowgate's load with a turn each millisecond |
| all | 2,580 | 905 | |

So at Harrowgate's load 0.5 µs needs both sealing and applying elsewhere, and turns a millisecond apart, which would add about that much to each append's wait.
The figure also says little there, since the turn is idle over half of the time and its fixed part shrinks as it fills. What limits the rate is the second column.

## What was built

**Drafting beside applying** (`replica/drafting.go`). Nearly all of sealing is to copy and hash the commands, which needs nothing of Raft but the last frame's digest. So a leader with
a large frame offers that to a helper thread, and applies committed frames meanwhile. If the helper has not begun by then, the turn takes the work back. The simulator runs the two in either order.

- At first half of the frames found nothing left to apply, since the turn had caught up before it decided. A busy leader now decides first.
- The helper still gets under half of the work. One frame takes 170 µs to apply, and a goroutine often takes longer to start.
- A stage of its own, with drafts coming back as events, would get all of it. But the next frame's room depends on where this one ends, and each append would wait for one more turn. It was not built.

**Rows are used as prefetching found them,** and not searched for again. In `BenchmarkTurn/positions` on a busy Xeon, three pairs side by side: 609, 604 and 616 ns against 648, 605 and 668.

**The leader keeps its sealer's memory.** [paced-turns](paced-turns.md) says that it did, but Raft still made a new one for each frame. It was 11 ns of an append.

One run of each on the EPYC. The switches are in `18628dca` and `8ece06db`. Waits are p50 / p99 in ms, and the turn is by the clock.

| positions.toml, 3 s | waits | the turn, µs | cores | |
| --- | --- | --- | --- | --- |
| as kept | 7.3 / 20; 7.4 / 21 | 0.83; 0.82 | 14.5 | |
| without the helper | 9.0 / 24 | 0.82 | 14.1 | |
| a helper that spins for a millisecond between frames | 12 / 32 | 0.85 | 13.8 | It got twice the work. The host withheld 2 cores, so this says little. |
| the turn's thread pinned to one core | 8.6 / 25 | 0.84 | 14.4 | |
| frames three times as large | 7.7 / 22 | 0.78 | 14.0 | The same limit bounds a bundle, and what one user puts ahead of another. |
| those, without the helper | 8.6 / 24 | 0.80 | 13.9 | |
| built with Go's profile-guided optimization | 7.0 / 19 | 0.82 | 14.4 | Not worth a second compilation of everything. |

| harrowgate.toml, 5 s | waits | the turn, µs | cores |
| --- | --- | --- | --- |
| as kept | 3.6 / 8.5; for 12 s 4.3 / 13 | 3.03; 2.98 | 15.5; 16.5 |
| pinned | 3.6 / 8.4 | 2.80 | 15.6 |
| profile-guided | 3.6 / 8.0 | 2.99 | 15.6 |

So the helper is worth about 3 ms of the p99 in both pairs, for up to 0.4 cores. The turn stays as busy, I infer because it spends what it saves on more turns.
**Most of positions.toml's gain is not from here:** it is carried without the helper too. [The generator and the pollers](../../measurements/headroom.md) changed between the same two measurements, and the shares were not separated.

**Varints without branches** for the index's pointers (`7ecd78da`) took 27 to 39 ns a pointer against 31 to 40, and were not kept.

**Wrong guess:** that the turn's fixed cost comes of moving between this processor's chiplets. Pinning gave 7% in one workload and nothing in the other.

## The cores: profile and roofline

Harrowgate on the EPYC, before these changes.

| | leader | four followers | |
| --- | --- | --- | --- |
| pollers | 3.5 | 5.0 | The followers' sends to readers alone are 2.6. |
| fan-out | | 1.2 | |
| turns | 0.4 | 1.15 | Applying is about a quarter of a follower's. |
| peers' sockets | 0.65 | 0.7 | |
| disk jobs | 0.1 | 0.55 | |
| Go's scheduler and collector, the archive, and the rest | 0.35 | 1.35 | |
| all | 5.0 | 9.9 | |
| of that, in the kernel | 2.9 | 5.15 | |

The kernel's 8.0 is the floor's 7.8 again. So the target of 11.7 leaves 3.7 cores for all of the program's own code, which takes 6.9. **Turns that cost nothing would save 1.5 of the 3.2.**
The rest would have to come from the pollers and the fan-out, whose largest item outside the kernel is 0.4 cores of copying. Besides the rows above, these were built to close it:
[paced turns](paced-turns.md) (0.8 cores), charging replies in steps ([too small to see](../kafka/kafka-pollers.md)), and the options in [headroom](../../measurements/headroom.md).

## Not built

The first and the last came later: see [stages-of-the-leader](stages-of-the-leader.md) and [one-of-each](one-of-each.md).

- **Applying as a stage.** It is a third of the turn in positions.toml, and the next step for a higher rate. It would move work and save none, and the planner, the feed and the upkeep all read the state.
- **Frame sections.** [The reasons](rows-and-orders.md#why-there-are-no-sections) stand. They would save the 0.06 cores of sealing.
- **One retry table and one fair queue.** No retry table shows in these profiles, and the leader's queue is a twentieth of its turn. That would be for simplicity, and not for speed.

## Earlier trials' code

`a6e630a1` and `0ce83c39` are the switches and timers of [paced-turns](paced-turns.md)' first table, and `3f55dcb1` those of its last.
`fb70dc54` tried windows two to four times as wide; its figures were not kept.
