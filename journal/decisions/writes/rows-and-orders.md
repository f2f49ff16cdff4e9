# Rows and orders: what an append costs the state

2027-01-08

**The problem.** The leader's turn took 6 µs an append, and the aim was 0.5. Half of it was the state's: to decide, seal and apply.
A model with fixed-width rows and slots in place of names took 22 to 90 ns. [frame-format](../storage/frame-format.md#2-the-rest) drew a frame of sections from that.

**The result.** The state's share fell to about 0.8 µs for 1 KB, 0.55 for small entries and 2.4 with 500,000 streams, in a benchmark.
**The aim is missed:** in a replica the whole turn takes 2.4 to 3.9 µs, and a follower's 1.1 to 2.8.

## What was built

- A listener lays *plain* appends out in an `AppendBundle`: a row of 48 bytes each, then names, then batches. Plain means one batch of up to 32 KiB,
  with no condition, rider, Kafka producer or partition to choose. Any other write rides whole, in its place.
- `Planner.Bundle` saves a row if it is a known client's next, for a stream that exists and has no rules. Everything else goes to `Planner.Append`,
  so each refusal is written once. A test decides the same random writes both ways, and compares results, frames and pointers.
- The log gets an `Order`: those three arrays, for the rows that were saved. The state applies it without reading a batch.
- A compact frame refers to an order's batches as one stretch, and the receiver places them from the rows.

## Each change by itself

`go test -run - -bench Turn ./internal/core/state`, in ns an append, on a quiet AMD EPYC with six benchmarks at a time. Each cell has two runs. Another core writes the
bundles, and 4 MiB of other data passes through the cache before deciding and before applying. Each row has the changes above it.

| | 1 KB, 500 streams | 100 B, 5,000 streams | 512 B, 500,000 streams |
| --- | --- | --- | --- |
| bundles, logged as one `Append` each (8a1cef00) | 1,954; 2,178 | 1,428; 1,696 | 3,796; 4,315 |
| orders, and frames that are not cleared (79085ac3) | 1,279; 1,511 | 994; 848 | 3,410; 3,871 |
| look-ups in steps, for 32 rows at a time (2716de8f) † | 1,347; 1,197 | 889; 886 | 2,579; 2,477 |
| a row's head in registers (c4619aee) | 1,032; 1,113 | 695; 695 | 2,211; 2,383 |
| blocks checked by encoding, and memory used again (d0d32db5) | 842; 747 | 561; 515 | 2,389; 2,123 |
| blocks prefetched, and varints skipped by words (0e8b1fd4) | 863; 834 | 516; 576 | 2,283; 2,446 |
| of the last row's first run: decide, seal, apply, pack blocks | 225, 236, 353, 46 | 146, 67, 265, 37 | 562, 198, 1,263, 259 |

† From here the benchmark has huge pages, as a replica does. The first two rows lack them, so they overstate the start, and this row's gain is the two together.
On a crowded Xeon with small pages throughout, the steps alone gave 2,400 to 3,200 → 1,700 to 1,800; 1,400 → 1,300; and 6,300 → 3,100.

The last row gained nothing that these runs can show. Two later changes were timed only on that Xeon, once. To join a frame's orders took applying
from 532 to 406 ns where bundles are cut into twos (3ecc9ee7). A block's check with no allocation (b4a2dbbd) was not timed alone.

## In a replica

`perf` of the leader's turn at about d0d32db5, one run each, on 32 cores. The µs are the stage's wall time; the host withheld 2.75 cores in the first.

| | appends a second | leader, µs | decide | seal | apply | follower, µs |
| --- | --- | --- | --- | --- | --- | --- |
| positions.toml | 408,000 of 1,000,000 | 2.35 | 23% | 13% | 32% | 1.14 |
| harrowgate.toml | 149,000 | 3.9 | 15% | 15% | 23% | 2.76 |
| shipments.toml | 100,000 | 7.65 | 21% | 7% | 42% | 3.95 |
| harrowgate.toml through Kafka's protocol, at 0.6 | see below | 12 | 38% | 7% | 20% | 7.4 |

The load generator had a fault of its own in the last run, so its rate means nothing, and its shares are only a guide.

So the same code took two to three times as long there. One cause was found later: under a backlog the leader's queue took bundles apart, and deciding costs about 390 ns
in stretches of two. Another may be that the turn moves between cores. Prefetching for writing (`PREFETCHW`) was not timed.

## Why there are no sections

The design had the payload in sections that the turn neither copies nor hashes, with readers placing each batch as they send it.

| | sections | one copy, as built |
| --- | --- | --- |
| sealing 1 KB | about 7 ns, by the design's estimate | 236 ns, with the hash and the placing |
| hashing off the turn | SHA-256 of every bundle, 0.9 µs a KiB | only of a bundle that is copied to peers |
| a refused append | stays in the log, so every reader of frames must hide it, and erasure must find it | is left out |
| `wire.Frame` | a list of slices, in the store, Raft, the feed and the rescues | one slice, as before |
| a stored batch | lacks its offset, so it is patched for each reader | is sent as it lies |

Sections would save at most 15% of the leader's turn at Harrowgate's load, which is 9% of one core, and less for small entries. Applying costs twice that, and they do not help it.
So they were not built. The header still has room. They become worth it near 500,000 appends of 1 KB a second, or for erasure that keeps digests true.

The price of rows is about 27 bytes an append more in the log than an `Append` takes: 2% for 1 KB, and 13% for 100 bytes.

## Wrong guesses, and what lost

- **That decoding was the cost.** Orders alone took a third off. Most of the rest was waiting for memory: four look-ups of three dependent misses each, which a Go map cannot overlap.
- **That names should be resolved once for a bundle.** With 2,000 clients and 500 streams, a bundle of a few dozen appends repeats hardly any. So rows carry their names, and the look-ups overlap instead.
- **That small things were free.** To return a struct of ten words through a generic method cost over 100 ns an append, in stalled loads. The compiler's nil check on a shelf read a cache line that nothing else needed.
- **Producers' rows changed where they lie,** as quiet streams' are (e5bfe162, removed by cae98e21). It spares an eviction, but decodes twice. With up to a million rows the leader had
  5,500 to 6,600 ns against 5,400 to 6,400, and applying rose from 1,600 to 2,300. Kafka's appends remain whole writes, at about five times a row's cost.
- **A tag of 128** takes two bytes, and the frame's loop skipped one. The first test passed, since it had no user and the stray byte read as one. It now has a user.

## What the simulator does not reach

It checks every sealed row against its batch, and its first seed caught four bugs that were planted in this code. Three more had survived over 200 seeds when the run was stopped:
a row saved without room, two users' orders joined, and an order overwritten while it waits behind a wide append. No simulated client has a user, and a leader gives a wide append a frame
of its own. Why the first survives was not found. They are not in the catalogue, and `state/bundle_test.go` has a test for each.

## What is left

Applying is the largest part, and no decision needs most of it. The planner wants only each stream's next offset and each client's last number.
Pointers, blocks and remembered results could belong to a stage of their own, which would take about 40% off the leader's turn and most of a follower's.

## Rows for conditions, and for several streams

An append now has a row for each batch, up to 32 rows and 32 KiB. Later rows have no client, so applying did not change at all. A condition on one of the append's own streams lies in that row's offset,
which is the offset that it will get. In `BenchmarkTurn` on a Xeon, a conditional append of 1 KB went from 2,766 ns to 1,113, where a plain one took 1,172 and 1,035. One to four streams takes 2,637, or 660 a batch.

The other design was a list of further streams behind one row. That needs a second loop in applying, sealing and verifying.

What still rides whole: an append to a topic whose partition the leader chooses, one with a rider or a condition on another stream, and larger ones.

It brought one bug to light. A row can now be refused after its stream was looked up, and if a wide append then placed that stream, the leader spun for ever in `settleArrivals`. One seed in 400 met it.

## The other ways in and out

`go test -run - -bench Ways ./test`, with five replicas and the callers on four cores of a Xeon, on tmpfs. Entries have 100 bytes. Single runs of half a second.

| | one caller, ms | 64 callers, a second |
| --- | --- | --- |
| an append; with a condition; to four streams | 0.54; 0.56; 0.55 | 34,900; 32,100; 23,000 |
| to 100 streams; to 5,000 | 1.05; 16 | 4,600; 79 |
| a stream's end; a linearizable read | 0.48; 0.55 | 46,800; 31,400 |
| HTTP: an append; with an idempotency key; a linearizable read | 0.91; 0.97; 0.60 | 12,500; 11,300; 6,400 |
| HTTP, 1,000 entries: as lines; as JSON; read | 2.9; 7.4; 4.7 | 460 to 1,400; 560; 450 to 1,430 |

JSON was the worst for each entry. Two fifths of its decoding went on starting a decoder for every string, which is gone. A small HTTP append's profile is flat, and the listener is a third of it.
A wide append costs the leader's turn about 1 µs a batch, and its listener twice that.
