# The bundle, from the listener to the answer

2027-01-08

**The problem.** At `c9658bc` the leader's turn took 6 µs an append, and harrowgate.toml allows 6.7. An independent review put 1.5 of them in taking
an append in, queueing it, checking the disks' room and answering it. Each append was an event, a place in a queue, a result and a message for the courier.

## The design

A poller checks its connections' appends and copies each user's into one `wire.UserBundle` for each round. The replica works on *stretches*: ranges of one bundle.
A stretch is queued, decided and answered as one thing. The answer is one `replica.Answer`, which points at the planner's outcomes, and the poller that made the bundle turns it into replies.

- **Fairness stays for each connection,** since without security all clients are one user. Under a normal load a bundle joins the front line whole. Once any connection
  has a backlog, bundles are dealt out write by write, and neighbours join up again. The other choice was to take turns by bundle. That is simpler, but a light writer would then wait behind every
  heavy one on its poller.
- **One path.** A Kafka produce or an HTTP request is a bundle of one `Submit`. A proxy forwards ranges of its bundles, and the leader's connection decodes them off the turn. Any other write is a bundle of one.
  So `write` and `ticket` are gone, and so is the prefetching that followed their pointers.
- **Answers travel with the other messages for clients,** and are only then posted to their poller. So a `Welcome`, or the proof of a new term, is never overtaken. Proofs are still chosen on the turn,
  at one look-up for each connection of a stretch.
- **Order.** A session's ping or read first hands its open bundle over. A connection that has been turned away has its later appends dropped, which takes a look at each write only while there is such a connection.
- **The simulator** gathers each round's appends in the same type, and uses a spent bundle again at once. Its lockstep driver sends single writes.

A relay's bundle with an invalid append is now unreadable as a whole, where that append alone was refused. An honest relay never forwards one.

## Measured

Single runs of 3 to 8 s on 32-core EPYC VMs, as append p50 / p99 in ms. The floor had 1.9 / 4 to 9. Other changes landed between the groups of rows, so compare only within a group.
The turn's time is by the clock, so it includes waits for a core and the fixed work of each turn.

| | harrowgate.toml | positions.toml |
| --- | --- | --- |
| before, `1e0e0477`, on a noisy host | 23,000 to 99,000 a second, and collapses | |
| bundles and rows, six pollers (`2bbc35ff`) | 145,000 and 149,000; p99 5,833 and 1,646 | 349,000; the turn 2.8 µs |
| that, with eight pollers, evenly | all; 32 / 74 and 24 / 53; the turn 4.6 µs | 331,000 |
| | | |
| one write commits, and backlogs are [taken apart](heaviest-first.md#fairness-caused-the-collapse) | 143,000; 85 / 5,976 | 516,000 of 600,000; 1.9 µs |
| that, with backlogs left whole | all; 13 / 43; 4.3 µs | all 600,000; 6.9 / 16; 1.45 µs |
| | | |
| `08730e94` | all, at 183 / 2,906 after a stall of the disk; 134,000 with six cores stolen | |
| that, with every turn on one locked thread | all; 28 / 71 and 23 / 66; 3.6 µs; 106,000 with twelve cores stolen | all 800,000; 12 / 31; 1.13 µs |

**The locked thread was not kept.** To try it, have `turns.attend` only ring the bell, and call `runtime.LockOSThread` in `loop.run`. It made the turn about a sixth cheaper in harrowgate.toml, but no pair of quiet runs
showed a shorter wait, and at 600,000 small appends it had 8.5 / 26 against 6.9 / 16. It also puts a wake-up before every turn of a lone client. Doing so only under load came later: see [paced-turns](paced-turns.md).

**The target of 0.5 µs is missed.** At 600,000 small appends a second `perf` gave the turn 1.0 µs of processor for each: applying 0.36, deciding 0.22, sealing 0.11, index blocks 0.04, answering 0.05,
taking events in 0.07, and the rest for the queue and Raft. So applying, which no answer waits for, is the largest part. In harrowgate.toml the leader's pollers take 4 cores, half of their processor time in system calls, since nearly every
append is one read and one write.

## What went wrong

- **A poller slept with answers posted to it.** Only the first task rang, and the round's second pass over its writes could swallow that ring. Under load the next event hid it.
  One test hung now and then, and the simulator, which has no pollers, could not see it. A poller now looks before it sleeps.
- **Pollers were kept few,** at two and one more for each 400 connections, to save wake-ups. So positions.toml had most of its 200 busy connections on two.

## Left as it was

Writes still wait in three fair queues: a poller's turns, the inbox and the replica's. Each guards a different thread. A retry can still be answered in four places (`answerRetry`, repeats.go,
recalls.go and the planner), each for a client with a fixed timeout. A proxy still tracks, and is answered for, each write by itself.
