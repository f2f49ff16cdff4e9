# Wide appends, and whose turn it is

2027-01-05

## The problem

An append of 8 MiB can name 120,000 streams. The leader decided it in one step (170 ms, measured alone) and every replica applied it in one
(70 to 260 ms). Meanwhile no pulse was answered, so followers took the leader for distant and replaced it. The
[second security review](../../reviews/second-security-review.md) limited an append to 1,024 streams and 16,384 batches. The design has no such limit, an import of
8,000 shipments with a stream each would meet it, and one flood in nine still set off an election.

## The options

Only the last was built.

| option | why not |
| --- | --- |
| Pace wide appends, so that they take a fifth of the thread | One step can still outlast the followers' patience: rows that miss the cache cost about five times as much. |
| Answer pulses on another thread | The leader would look well while it served nobody, and the decision would leave the simulator's sight. |
| Split the append over several frames | It must be saved whole or not at all, so recovery and every reader would have to know of half-written appends. |
| **Decide and apply it in slices of 2,048 batches** | Chosen. |

The review had rejected slices because readers must not see half an append. But the state was already allowed to lag for the write path, and
everything else first brought it up to date. So those other events are now deferred until the last slice. The planner can go on meanwhile, since
it takes the later of what it planned and what is applied. Two seeds in three now draw slices of one or two batches. They found two things that we had not
thought through: a deferred `Cancel` let a read send on, and the half-applied streams counted twice toward a quota. Both are fixed.

A replica that meets a second wide append before it has caught up applies that one whole. Otherwise a slow follower could defer its readers for ever.

Three more things were in a bystander's way:

- **The window.** One huge write filled a proxy's window until it was answered, and at the leader it waited behind every other proxy's. It now counts only against other huge writes.
- **The head of the queue.** A write that the window could not take held up those that it could. Now only the users that the window has room for take turns. Our first version let the others go out of turn, and an independent review showed that the first of them then starved the rest.
- **The index.** 120,000 blocks could fall due at once. They are now written a frame at a time, and large writes wait for that.

## Whose turn it is

The queue had one front line for everybody's small writes, first come, first served. When that grew to 1,024 turns, so did the wait that one user could
impose on another, and the test's bound was raised from 75 to 1,035. Users now take turns before anything else, and each has a front line of its own.
The bound is 11. With one user nothing changes.

## Results

`test/attack` for 8 s, four times each, with a load of 28 to 60 from other work on the 32 cores. **None of the 24 runs had an election,**
and no node passed 1 GiB. Unless it says otherwise, each append has 120,000 batches, which the limits used to refuse.

| attack | the bystander's longest wait |
| --- | --- |
| `cold-streams`, `cold-at-leader` | 0.22 to 0.44 s |
| `wide-and-deep` | 0.22 to 0.27 s |
| `heavy-rows`: each batch evicts a large row | 0.58 to 0.71 s |
| `cold-streams`, through two relays | 0.41 to 0.99 s |
| `cold-streams` with 1,024 streams, the former limit | 0.12 to 0.21 s |

The bystander still waits while the leader decides one such append, and while its 10 MB are committed.

## Many small writes are as bad as one wide one

A run of all the attacks afterwards found elections in two others: `fill-state`, which opens client IDs, and `cold-conditions`. They came in five runs of six. Printing the
followers' reasons gave "distant" again, with pulses answered after 30 to 90 ms. The window bounds the delay of what is in flight to 75 ms, and the leader would
decide a whole window in one Flush. It now stops after 512 KiB, and a condition or a request about a client ID weighs as much as a row. Six runs since had no election,
and the bystander's median wait fell from 48 to 211 ms to between 5 and 23. Nor had four floods of reads that were aimed at the leader alone (`-leader-only`).

## The index's roots

A stream's row gains a root of about 20 bytes each time its blocks double at worst, and nobody is charged for that. We looked for a way to charge it, and left it:

- To charge without ever refusing would let one user push the total past the pool, and so lock the others out of new client IDs.
- To refuse would stop appends to streams that exist, for an honest user who is near its share.

The growth is logarithmic. To triple a million rows takes about 45 million batches, and to add as much again some thousands of millions.
