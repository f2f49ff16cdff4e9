# What the host costs on one machine, after the new write path

2027-01-04

## The problem

At `a6f969f` Harrowgate's p99 on one machine was three times the floor's, and the aim was twice. The new write path then
added two hops, a SHA-256 and a second buffer for every byte. **It made one machine much worse, and that is not cured here.**

All figures are from a 32-core AMD EPYC VM that ran nothing else, though its host at times took up to a tenth of it. They
are append p50 / p99 in ms, from runs of 4 or 6 s with `retain_mb = 500`, taken in turn. Only `a6f969f`'s were audited.
A throwaway build had a switch for each mechanism, and timed each stage.

| | runs | the replicas' cores |
| --- | --- | --- |
| the floor | 2.0 / 4.0; 1.9 / 3.4; 1.6 / 2.2 | 7.5 to 7.9 |
| `a6f969f` | 10 / 24; 12 / 27; 7.0 / 16; 4.9 / 9.5 | 12.7 to 14.2 |
| the new path, at `14cc843` | 40 / 154; 49 / 427; 11 / 48; 9.0 / 33 | 13.3 to 16.2 |
| the same, with no copies of bundles | 38 / 127; 15 / 62; 7.4 / 35 | 12.8 to 15.7 |
| the same, with a heap so large that it is never collected | 64 / 2,126; 17 / 99; 8.9 / 60 | |
| at `b278b8c`, with the first windows of package `flow` | 1,900 / 8,090; 665 / 7,594, and only 100,000 a second | |
| at `ae8879e`, with those mended | 40 / 139; 34 / 285; 21 / 88; 21 / 71 | 15.4 to 16.0 |
| `a6f969f`, in turn with that | 10 / 23; 6.4 / 15; 6.9 / 20; 5.4 / 12 | 13.5 to 14.5 |

So on this machine even `a6f969f` has four to eight times the floor's p99, and the disk is not the reason: a write and its
sync take 1 to 2 ms at the median.

## Where the time goes

The machine is short of processors. Whatever was switched, the replicas used about 16 cores beside the generator's 8, and
batches grew until the work fitted. Each replica's pollers were busy for 1.8 s of each second, and its loop for 0.7.
Turns of the loop took up to 15 ms, rounds of the pollers 8, and the generator was 12 to 18 ms late, all at the p99.

A profile on a busier machine had pollers at 33% (half of it in the kernel's `send` and `recv`), the loops at 25%, switching
and waking threads at about 16%, copying at 10%, Go's `sysmon` at 5%, SHA-256 at 4.5%, and the collector at 3.7%. The
leader's loop takes about 4.5 µs for an append, so it has room for 1.5 times the steady rate, and not the 3 that are wanted.

**One cause was in the client.** Its check of an append had begun to allocate a copy of the request. The generator sets
aside memory so that it never collects, and now it did, which stops 5,000 clients at once. All the figures for the new
path before `71a91cc` include that. I found it last, because the short runs' summary left out the generator's collections.

## Each mechanism alone

At `ae8879e`, with the shorter turns described below and no naps in the loop:

| | runs | |
| --- | --- | --- |
| nothing taken out | 34 / 197; 30 / 100; 25 / 134; 19 / 62 | |
| the loop naps for 250 µs when busy | 53 / 276; 20 / 87; 34 / 271 | naps removed |
| no locked threads | 47 / 257; 26 / 118; 46 / 486 | removed: at `14cc843` it was 10.5 / 37 both ways in the quietest round, and 16.1 against 15.6 at the median on 4-core VMs |
| `GOGC=150` in place of the held heap | 43 / 215; 38 / 326; 32 / 158, and 1,019 to 1,076 MiB | see below |
| no huge pages | 50 / 499; 33 / 222; 34 / 116 | kept |
| no prefetching | 87 / 863; 27 / 333; 29 / 108 | kept |
| uploads not held to their rate | 48 / 237; 23 / 102; 21 / 126 | kept |
| no courier | 45 / 184; 29 / 120; 29 / 176 | kept |
| readers' replies on pollers of their own | 46 / 310; 40 / 233; 72 / 992 | not adopted |
| the feed's budget does not grow in the first 1 ms | 53 / 239; 22 / 81; 22 / 84 | not adopted |
| light writers all go to the leader | 33 / 516; 13 / 54; 21 / 146 | not adopted |

**This contest is too blunt to settle any row.** With the machine saturated, the same build varied threefold. What is
kept above is kept because its removal was not shown to be harmless, and not because it showed a gain.

## After the client's fix

At `4d1ff91`, with every writer kept on the leader, while the host took 3 to 8% of the VM. Runs of 3 or 5 s:

| | runs | |
| --- | --- | --- |
| `a6f969f` | 8.5 / 27; 11 / 35; 13 / 31 | |
| the heap follows the load | 376 / 5,071; 60 / 216; 46 / 155 | 888 to 955 MiB |
| the held heap | 89 / 600; 56 / 173; 67 / 192 | 1,026 to 1,050 MiB |
| half the rate | 9.6 / 63; 32 / 97; 7.4 / 31 | |
| half the rate, without the server's pollers | 6.3 / 19; 12 / 46; 6.6 / 20 | half a core more |
| half the rate, without the clients' pollers | 6.7 / 17; 16 / 70; 9.4 / 23 | three cores more in the generator |

So the client's garbage was not the main cause, which is still unknown. The run of 5 s was the first on a fresh VM, and may
be the cost of touching memory for the first time, which the held heap paid beforehand.

**The pollers lost all three rounds at half the rate.** They stay only because the full rate has not been tried without
them, and there they were once essential ([many-connections.md](../decisions/writes/many-connections.md)). That is the next contest to run.

Three audited seconds of flood.toml saved 311,000, 300,000 and 302,000 entries a second: 62%, 44% and 49% of the disk's
ceiling, where the aim is 90%.

## Wrong guesses

- **That the followers' readers delayed their writers,** since every append now passes through a follower's pollers. Separate
  pollers were no better, and sending writers to the leader closed only part of the gap.
- **That long turns made a convoy.** The leader sealed its whole window before it sent any of it, and a follower served
  readers before it acknowledged. `37883f0` seals one frame in a turn and sends first. It gave the first row above,
  against 40 / 139, 34 / 285, 21 / 88 and 21 / 71 without it and with the naps. `bbcf2d1` removes it.
- **That the replicas' collections made the tail.** It stayed without them, so bundles and frames are still not reused.

## A lone client, and an idle cluster

A lone client's median was 1.14 to 1.40 ms at `a6f969f`, and 1.15 to 1.29 at `ae8879e`, where light writers go to the
leader. Without the server's pollers it was 1.13 to 1.21. A write and sync takes 0.3 ms there, so the aim of 1.5 times the floor is missed.

Five idle replicas and their watchdogs use 20 to 25% of a core, against 18% before and an aim of 5%, on a busy machine. They have
about 1,100 messages and timers a second, and each wakes five or six threads: a third of the time is `sysmon`, and nearly
another third is Go's scheduler. The design to try is one thread that waits for the peers' sockets, runs the turn and writes
small messages itself. It has not been built. Nor have the link's goroutine or the goroutine for each job been taken away.

## Memory

`prewarm` held 800 MiB from the start, and began each collection from a ticker. `GOGC=150` follows the load, but went over
1 GiB. So `GOGC` is now set after each collection: the heap may grow to five times what is live, up to 750 MiB, and always
by half. An idle replica has about 30 MiB. A fixed `GOMEMLIMIT` would have been simpler, but would make a replica with a
large state collect all the time. A container's limit is Go's soft limit too; that has not been tried in a container.

## The disk's order

Uploads and the scrub went round the turnstile, an upload's steps grew just when the device was slow, and catch-up queued
with every replay. All now pass the turnstile, where catch-up has four turns in six. When one write of the log reaches 4 MiB,
only one step goes through at a time, and none grows. Tests check that order. Its effect on a real short disk is not measured.
A live reader that has just left the cache counts as a replay, so it too yields to catch-up, which may lengthen its pause in a failover.

*Later:* [fewer-wake-ups.md](../decisions/writes/fewer-wake-ups.md) takes away the link's goroutine for small messages, and repeats these contests with writers on the leader.
