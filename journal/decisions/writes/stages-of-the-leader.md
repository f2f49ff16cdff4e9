# Applying and sealing as stages

2027-01-08

**The problem.** At a million small appends a second the leader's turn was 83% busy, so positions.toml fell behind whenever the host withheld two cores. [work-off-the-turn](work-off-the-turn.md) had put off the two designs that were left.

**The result.** The turn takes 0.63 µs an append on a noisy EPYC, against 0.85 in the same run, and 0.52 on a Xeon with applying alone moved. **The targets are still missed:** 0.5 µs, positions.toml's p99 in three runs of three, and a lone client's median.

## The design

**Familiar names** (`state/familiar.go`). Applying could not leave the turn because deciding reads the state. But the planner already keeps each planned offset and number, and once it has planned one, that is never behind the applied one.
So a small table points from busy names to those cells, and their appends need no state. It holds no number, so the slow path cannot disagree with it. Only *being usual* can go stale: by a topic's change, a trim, an expiry, a new generation, or a client's leaving.

**A loan** (`state/loan.go`, `replica/lending.go`). With 256 appends to apply, the leader moves its state to a helper, which applies them and packs the blocks that are due. The turn keeps the summary, and goes on with Raft, answers, familiar appends and sealing.
Anything else takes the state back first, and does the work itself if the helper has not begun.

- *Moved, not shared.* What stays behind has empty tables, in which a search panics. So the simulator, on one thread, fails wherever two threads would race for a table. Its helpers finish at once, some rounds later, or too late.
- Locks would be paid for by each append. A second copy of the state for the planner would double the applying. Shards would need every rule about users' quotas to span them. None was built.
- Kafka's produces and quiet streams still need the state, so for them applying overlaps only the rest of the turn. Followers lend nothing: theirs is 0.4 µs.

**Drafting** (`replica/drafting.go`). A round of 128 KiB or more is copied and hashed by a second helper, and joins the log in a later turn. The next round may be decided meanwhile. The old objection was that its room depends on where this one ends.
So a round that might end a segment stays on the turn, and only small appends are decided behind a draft.

## Each by itself

The settings took turns every 0.7 s within one run, on tmpfs. The switches are in `41dc72f9`. Waits are the median interval's p50 / p99 in ms, and then comes the turn's busy share.

| | positions, EPYC, 2.7 cores stolen | harrowgate, EPYC, quiet | its machine's cores | positions at 0.7, Xeon † | harrowgate at 0.7, Xeon † |
| --- | --- | --- | --- | --- | --- |
| all on the turn | 12.4 / 40; 85% | 3.9 / 8.5; 47% | 25.2 | 6.7 / 23; 67% | 2.2 / 5.3; 38% |
| familiar names | 12.2 / 42; 83% | 3.9 / 9.2; 47% | 25.4 | 6.3 / 21; 67% | 2.3 / 5.4; 36% |
| and the loan | 11.1 / 34; 67% | 3.9 / 9.0; 42% | 25.4 | 6.0 / 26; 55% | 2.1 / 4.9; 34% |
| and drafting from 32 KiB | 11.3 / 29; 63% | 4.0 / 8.3; 38% | 25.4 | 6.4 / 25; 48% | 2.5 / 5.6; 31% |
| the loan from 64 appends | | | | | 2.2 / 5.7; 33% |
| the loan, on a thread with precedence | | | | 6.4 / 20; 52% | |

† 24 shared cores, and before the changes below.

Drafting costs Harrowgate 0.1 to 0.4 ms at the median, so it was kept only for larger rounds than that load usually has. That size was not timed by itself.
shipments.toml had 2.5 / 6.3 with nothing, 2.3 / 5.4 with familiar names and 2.3 / 5.3 with the loan, and its turn was as busy.

Whole runs of positions.toml on the EPYC, with the loan alone, had 11 / **38** with 2.8 cores stolen and 9.3 / **26** with 2.1, and saved everything. **A third, the machine's first, had not ended after 70 s,** and gave no figures.

**It can still fall behind.** On 24 cores of a Xeon with 200 other threads wanting them, it saved 889,000 a second. The generator was then 1.7 s late itself, and the turn 81% busy by the clock.

## The turn's profile

In ns of processor time for an append of positions.toml on the Xeon, with the loan and no drafting.

| | before | after | |
| --- | --- | --- | --- |
| deciding | 255 | 160 | Two hashes, two look-ups, and two cache lines from a poller's core. |
| packing | 60 | 10 | |
| sealing | 110 | 105 | Drafting takes this. |
| applying and settling | 310 | 65 | The helper has 380 by the clock. |
| answering | 28 | 20 | Pollers already make the replies. What is left chooses proofs, and is not worth a stage. |
| for each turn, frame and acknowledgement | 150 | 135 | |
| all | 913 | 495 | |

## Wrong guesses

- **That a small table would make deciding three times as fast.** Alone it gained next to nothing. It is worth having for what it allows.
- **That the helper would do the packing.** At first the turn looked at grown streams before the next loan could, and kept two thirds.
- **That a design for the steady load would serve a backlog.** With 100 ms in flight it gained nothing. Long turns made every loan overdue, most blocks fell due as the last one settled, and each retry had the turn apply everything.
  Those took 97, 57 and up to 106 ns. Loans may now put upkeep off for 20 ms, and both of the others wait for the next loan.

## A lone client

One run on the EPYC with its disk, by the same method. The floor then had 1.1 / 1.7.

| | p50 / p99 | |
| --- | --- | --- |
| as it was | 1.60 / 2.2 | |
| **no housekeeping in a turn of the write path, if it was done within 10 ms** | 1.53 / 2.1 | Kept, with 2.5 ms. Turns took a tenth less. |
| the poller runs the turn | 1.57 / 2.3 | |
| the poller spins until the answer | 1.59 / 2.5 | |
| the caller runs up to four turns | 1.66 / 2.5 | |
| those four together | 1.50 / 2.1 | |
| the leader sends before it starts its own write | 1.58 / 2.3 | |
| quiet pollers wait in Go's own poller | 1.63 / 2.4 | |
| that, with one processor for each replica | 2.00 / 3.4 | On a Xeon's tmpfs it won: 0.34 against 0.44. A real write holds the processor, I infer. |
| peers' readers spin | 1.79 / 3.7 | For eight more cores. |
| each replica confined to four neighbouring cores | 1.45 / 2.3 | Too few for any real load. |

So **the extra wake-ups are not the cause,** as [paced-turns](paced-turns.md) supposed: without the two at the leader's poller it is 0.03 ms faster. An append runs 48,000 blocks of code over five replicas, of which no function has over 7%.
Only keeping that code in one cache helped more than running less of it. The log now keeps each frame's ID beside it, which was not timed alone.
