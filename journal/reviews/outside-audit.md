# A second checker, outside the log

2027-01-04

## The problem

The simulator cannot see sockets, threads, kernels or disks, and it shares a checker with the benchmark. A mistake in
that checker would blind both. `assay/` was written from the design, the help text and the public client alone.

## What was chosen

**Record everything, and judge afterwards.** A search for a linearization cannot take 30 million appends. It is not
needed: every entry carries its own name and the log says where it is, so each rule is one pass over the files. A round
of 33 million entries, 165 million as read, is checked in under a minute. A check made while recording would have saved
the files, but the first failure was understood only by going back to them.

**Promise 5 is held to each writer.** The first round's longest pause was 2.5 s for the cluster and 91 s for its
unluckiest writer. A checker that asked only whether some append succeeded would have passed it.

**Pauses are timed from the faults' own schedule,** and not from what the replicas say of each other. A pause counts
while any one set of three machines is untouched throughout. A restarted machine counts from the launch of its process,
so recovery is on the clock.

**Clocks are trusted only within one recorder.** Across machines, "acknowledged before" gives away 100 ms.

## Wrong guesses

- The 91 s looked like an outage. The writer's appends were all reaching the log, each after its 30 s had run out.
- A leap from term 16 to 183 looked like a storm of elections. An unconfirmed election skips terms on purpose.
- Direct writes were expected to survive any test of power loss. They do only in blocks that had been written before.
