# A true measurement

2027-01-08

## The problem

Harrowgate collapsed at about 100,000 appends a second, and three things had hidden that. The leader's turn was saturated while the machine looked half idle, and nothing reported it.
Its cost for an append had grown by 40%, and no check had noticed. And the model in virtual time passed at 150,000, which the documents quoted. Besides, the generator
took 7 cores, and its own lateness had a p99 of 14 to 22 ms in the bad runs.

## Stages and steal

Each stage adds up the wall time of its rounds, for two readings of the clock a round. We chose wall time over a thread's CPU time, because the turn moves between
threads, and a wait for a core in mid-turn holds up every append just as work does. So a figure grows on a crowded machine: the leader's turn took 4.6 µs an append on a quiet VM, and 8.0 on one
from which 5 cores were stolen. That is why `bench` prints the steal beside it.

Offload is shown as each replica's share of the appends that clients sent, and not as the leader's flag. That says what clients really did, and holds for any design of routing.

## A check on the work

| option | why not |
| --- | --- |
| instructions, from the processor's counters | The VMs that we have offer none. |
| allocations of real replicas, from their metrics | They depend on how many appends share a round, so on how busy the machine is. |
| one replica behind real sessions, as the search for costly requests uses | It has no followers and no fan-out. |
| **coverage counters and a full heap profile, over a run in virtual time** | Chosen. |

Two runs gave the same statements to the last digit, and allocations within 0.01. It covers five replicas and their clients, but only the core, and it cannot see a cache miss. For an append of 100 bytes:

| | statements | allocations |
| --- | --- | --- |
| before the listeners made bundles | 4,414 | 3.82 |
| with them | 3,157 | 2.19 |

A lone append took 77,000 statements and 240 allocations over the five replicas. That profile is flat: no function has over a tenth.

The count of syncs found a fault in the model at once: it stayed at 15 for a lone append after a commit had become one write. The model had never set `strict_recovery`, so it was not
running the default. It now starts from the default configuration, and counts 6.3: one for each replica, and the seals in the background. That also made its frames smaller and more
frequent, so the small append's figures rose to 3,780 and 3.12.

## The model

We did not calibrate it. Its processor's costs are constants, and the real cost of a turn doubles from one VM to the next. Most of it is cache misses, which depend on where the scheduler
puts the turn. A fitted constant would be wrong again by the next change. So the documents no longer quote it for rates. It stays for links, disks, round trips and faults, and as the driver of the check above.

## The generator

**I expected to find garbage, timers or wake-ups, and there was nothing large.** It made no collection in a healthy run. On a 32-core VM at Harrowgate's load, system calls were 36% of its time, and no function of its own was over 2.1%.
The rest is the cold memory of 5,000 clients, as [before](../decisions/clients/cheap-clients.md). So **it was not made cheaper.** It took 7 cores before, and 8.4 to 9.3 once readers were sent twice as many messages.

| change | gain |
| --- | --- |
| one reading of the clock for an append, and not three | not measured apart; the clock was 5% of a profile of small appends |
| rounds of 0.2 ms and not 0.4, for clients that append seldom | by arithmetic 0.2 ms of each wait; not measured apart. 0.1 ms was used at first, and given up unmeasured when the threads were doubled. |
| a thread for 10,000 appends a second and not 20,000, and for 350 readers and not 600 | see below |

One "saving" was a bug. I stopped publishing a live reader's count of entries, which only replays seemed to use. Linearizable reads through Kafka's protocol wait on it, so they never ended,
and piled up as polling goroutines. The tests passed, since an infinite wait is a figure and not a failure. One now checks it.

The clue for the last was the *median* lateness, which was 2.1 to 2.5 ms with rounds that should take a tenth of that. A stall makes a tail, and only a saturated thread moves the median. The report now says how busy the busiest one was.
On four crowded cores, a thread with 7,500 appends a second was 35% busy, with a median lateness of 0.2 ms. **The change was not timed by itself on 32 cores.** With `positions.toml`, before it, the generator offered the whole million
with a lateness of 0.3 ms at the median and 11 at the p99, but the cluster took only a third, and the rest waited as times. Since then 800,000 a second have been sent and saved, on an experimental build.
