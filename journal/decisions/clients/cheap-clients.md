# Five thousand clients that stay out of the p99

2027-01-04

## The problem

On `harrowgate.toml` the generator took 11 cores and made 2 GB of garbage a second. It hid its collections behind 8 GB
of ballast ([load-generator.md](../testing/load-generator.md)), and on a cold virtual machine touching that took a minute.

With real replicas nobody can tell whose fault a wait is. So we ran the generator against a throwaway server that answers
at once and invents deliveries at the right rates. Whatever it reports then is a floor under every real figure. These
are runs of 4 s on a quiet 32-core VM, with no audit, since that server keeps nothing.

| generator | append p99, ms | its lateness p99, ms | cores |
| --- | --- | --- | --- |
| memory reused; appends written by their caller; shared pollers (`511fe36`) | 16.6; 10.0 | 5.9; 2.9 | 13.0; 12.8 |
| each shard runs on the poller of its own connections (`1850220`) | 12.8; 11.0; 5.1 | 5.6; 4.3; 1.8 | 11.7; 11.0; 10.3 |
| that, with the heap touched first and no collection | 3.0 | 0.86 | 9.7 |
| that, with huge pages | 3.0 | 0.90 | 9.7 |
| the third, with replies decoded into reused memory (`4ae9044`, kept) | 3.0 | 0.85 | 9.9 |

The old generator was not run against that server. A prompt server costs more than a slow one, since less is batched, so
these cores cannot be compared with its 11.

## What we learned

**Garbage was not most of the CPU.** Removing nearly all of it left the generator at 10.7 cores against real replicas. The
profile was flat, with lines that only load a pointer taking half a microsecond. A C program showed why: on this machine
a cache line takes 200 to 400 ns to pass between cores. About 4.5 cores are the kernel, which on loopback also charges
the sender for the receiver's side of TCP. The rest is mostly the cold memory of 5,000 separate clients.

**Garbage was most of the tail.** We logged each gap of over 4 ms in a shard's loop, with the thread's faults and
switches. In one run 22 of 25 fell within the one collection. With none, what is left is the kernel putting two busy
threads on one core.

**Huge pages are slow to get.** A first touch cost 0.7 ms a megabyte with small pages and 8 to 12 with huge ones. They
gained the generator nothing, so it does not ask for them.

## What we chose

- The client reuses an append's memory once the pure caller has released it, and decodes replies where they land.
  `Reader.Visit` lends entries to a function on the network's goroutine. `Next` still copies.
- One thread schedules, writes, reads and records for each eighth of the producers, through the client's public `Dial`.
  Readers have other threads, so that an answer never waits behind a megabyte of entries.
- The generator touches the heap that it will need, and collects only when that is full.
- A stalled producer's backlog is kept as times. As entries it took 3 GB of fresh memory, just when the machine was behind.

## What failed

- **Writing from the caller** saves the wait for a poller's round, but each client's state then passes between two cores
  for every append. Sharing the thread does better, so the client no longer does it.
- **Pollers for a few busy clients.** `flood.toml`'s 40 got 150,000 to 212,000 appends a second on them and 276,000 to
  282,000 on goroutines, and were slower in five more pairs on a noisier machine. We did not find out why: against the
  throwaway server they do 485,000. Groups of up to 64 keep their goroutines.
- The throwaway server at first had one lock, and was slower than the real one.

Under overload the generator is still late: 45 ms at the p99 in a run where the replicas fell seconds behind.

The room was at first sized for a few seconds of garbage. Real runs of 12 s then had one stall of 50 to 60 ms, which set
their p99.9. It is now sized for the whole run, and the report counts collections. One such run had none, and a worst
lateness of 33 ms.
