# Performance in virtual time

2027-01-04

## The problem

On separate machines Tideline carried 58,000 to 70,000 of Harrowgate's 150,000 appends a second, and one slow follower took
the p99 from 50 ms to 12 s. The write path had to be redesigned, and real runs could not referee that: they need 23 machines,
and two sets of the same kind differ tenfold. We wanted to run a workload file on the production core with no noise.

## Choices

**A driver of its own, and not a mode of the fault simulator.** That one has at most 20 places, with all clients in two of
them, shrunken limits, and a trace and a ledger for every event. Harrowgate has 5,000 clients and 13 nodes. The two share the
timeline, the coroutines and the disk. The new one shares the benchmark's workloads, histograms, report and audit, so a figure
means the same in both. I did not build the other option.

**Charge by encoded size and count, and never by a peer message's type.** The point was to compare designs whose messages did
not exist yet. The new write path ran on it after a change of one line. The price is that the thread's cost is a formula with
constants. Timing the real `Step` and `Flush` would see a slow data structure, but no two runs would agree.

**Real bytes, but zeros.** Every message is encoded and decoded, and every entry is checksummed and audited. An entry is zeros
after its stamp, so the disks keep about a tenth of it, once for all nodes. Entries for readers are copied only on arrival,
since a reader that is behind would otherwise hold megabytes in every queue. A profile of the simulator is flat: a third is the
replicas' own `Flush`, and the rest is copying and checksums. So a virtual second of Harrowgate with eight relays takes 11 s.

**Segments, windows and queues, and not a delay for each message.** The failures come from queues: an acknowledgement waits
behind the data of a busy machine, so a connection's round trip grows, and its window then carries less.

## Fitting the virtual machines

Each row is Harrowgate at 150,000 with eight relays, on the former write path. Real runs carried 58,000. The floor's column is
its `direct` route at 150,000 on five machines, which really had a p50 of 17 to 45 ms.

| stack MB/s, µs a packet | window | mean stall | carried | the floor's p50 / p99 |
| --- | --- | --- | --- | --- |
| 1,400, 6 (the good days' figures, with 150 MB/s on a connection) | 1 MiB | 2 ms | 150,000 for 3 s, while the relays fell behind | |
| 850, 7 | 1 MiB | 3 ms | 109,000 over 3 s, and falling | 52 / 262 |
| 850, 9 | 768 KiB | 5 ms | 77,000 | |
| 750, 9 | 512 KiB | 5 ms | 67,000 | **445 / 827** |
| 750, 6.5 | 448 KiB | 5 ms | 81,000 | 65 / 191 |
| 900, 7 | 320 KiB | 5 ms | 70,000 | 47 / 162 |
| **850, 6.5** (kept) | 320 KiB | 5 ms | 66,000 | 34 / 129 |

Two wrong guesses are in that table.

- **That a few seconds would show the failure.** The rate starts above 100,000. The relays fall behind first, then leave their
  sources' caches and need snapshots and old log, and their readers move about. The rate falls to 60,000 only after 3 to 5 s.
- **That weaker machines were the explanation.** The fourth row matched Tideline, and I nearly kept it. Then I modelled the floor
  as a check, and on those machines it could not carry what it had really carried. A profile like that would have condemned every
  design. What fits both is a small window: Tideline put the whole log through single connections, and the floor never did. That
  agrees with the real runs, in which the networks were half idle. We did not measure the real windows. A later real run found
  that one connection carried about 105 MB/s under load, which is 320 KiB in 3 ms.

The floor's model stays as a test, since the former write path cannot. [The measurements](../../measurements/measurements-before-bundles.md#how-far-the-model-was-from-real-machines) have the whole
comparison, and one run that the profile was not fitted to.

## Slow machines for real processes

`tideline bench` must slow a replica without privileges, and for its clients as well as its peers.

- `tc netem` is exact, but needs root and a namespace for each replica.
- A proxy in front of each port cannot tell which replica dialled, and doubles the system calls of every healthy one.
- A wrapper around each of the replica's own connections sees everything. It must block to push back, and on a poller's thread
  that would stall every other connection of that poller.

I chose the wrapper, and a workload that has this fault runs its replicas without pollers. A starved processor is SIGSTOP and
SIGCONT in a cycle of 100 ms, which is what a container's quota does. The simulator stalls in the same cycle.
