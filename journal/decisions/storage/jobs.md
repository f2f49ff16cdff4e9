# Blocking work is a job, not a state machine

2027-01-04

## The problem

Recovery, checkpoints, repair, the scrub and the archive must all be pure and run in the simulator. Each is a sequence
of disk operations in which the next depends on the last.

## Options

1. **One effect and one event for each disk operation.** The strictest reading of "events in, effects out". Recovery
   alone has about a dozen steps, and each of these routines becomes a hand-written state machine. Every step also
   crosses the replica's thread, with its checksums, so a reader replaying old data would compete with appends.
2. **Leave them in the host.** Short code, and invisible to the simulator. This is where real logs lose data.
3. **An effect that is a small program.** A job is deterministic, straight-line code against an eight-method disk and a
   three-method archive. It shares only immutable values with the replica, and its result comes back as an event.

## Why the third

The code reads from top to bottom, the host only has to run each job on a goroutine, and checksums of old data are
computed off the replica's thread. The simulator runs each job as a coroutine that yields at every device call, so jobs
still interleave, and a crash can still fall between any two operations.

What it gives up: that a job touches no mutable state is kept by convention and by the race detector, not by a type.
That is why the state has cheap snapshots, and why slices in it are only ever appended to.

The live log is one kind of job, with one in flight at a time. So "what is durable is a prefix of what was asked" needs
no argument. A follower's acknowledgement is computed from what is durable at the moment that it is sent, and is never
queued, which removes the race in which a late completion vouches for a frame that has since been replaced.
