# Paced turns

2027-01-08

**The problem.** At Harrowgate's load the leader's turn took 4.6 µs an append, where the same deciding, sealing and applying take 0.8 in a loop. It was as busy at half the load.

## Where the time went

A throwaway build timed each part of the turn by the clock, and had a switch for each way to run it. Single runs of 4 s on a 32-core EPYC, in µs an append at the leader.

| | turns a second | whole turn | decide | seal | apply | answer | take in | Raft, upkeep, effects | replicas' cores | p50 / p99 in ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| whoever brings an event runs it | 5,070 | 4.62 | 0.90 | 0.61 | 0.66 | 0.45 | 0.59 | 1.40 | 15.3 | 10.7 / 46, and a collapse |
| that, with frames 0.9 ms apart | 5,400 | 4.48 | 0.84 | 0.61 | 0.65 | 0.51 | 0.57 | 1.30 | 15.0 | 9.0 / 45 |
| one locked thread, woken for each event † | 1,980 | 3.35 | 0.74 | 0.62 | 0.60 | 0.36 | 0.33 | 0.70 | 14.1 | 16 / 52 |
| one locked thread, every 300 µs † | 2,330 | 3.23 | 0.77 | 0.55 | 0.56 | 0.37 | 0.30 | 0.67 | 14.3 | 13 / 53 |
| that, with frames 0.9 ms apart † | 2,020 | 3.09 | 0.72 | 0.54 | 0.53 | 0.33 | 0.28 | 0.67 | 13.7 | 15 / 69 |
| the same, not locked † | 1,680 | 3.22 | 0.75 | 0.57 | 0.59 | 0.40 | 0.32 | 0.59 | 13.8 | 17 / 59 |
| locked, and it writes to no socket | 2,410 | 3.49 | 0.85 | 0.62 | 0.61 | 0.39 | 0.35 | 0.67 | 14.8 | 15 / 79 |
| every 500 µs, frames 1.4 ms apart | 2,180 | 2.87 | 0.65 | 0.47 | 0.51 | 0.37 | 0.29 | 0.57 | 14.4 | 9.7 / 35 |

† The host withheld one or two cores.

So **a turn costs about 55 µs whatever it does,** and 100 for a lone client. Its profile is flat: it is the fetching of code and data to a core that has not seen them.
Locking the thread adds nothing. To leave the socket writes to the links' goroutines costs a core in wake-ups.

## What was kept

While a node's clients and proxies append over 40,000 times a second, one goroutine runs its turns, at most every 250 µs (`host/pace.go`). Below that nothing changes, since each pause would
lower the rate of clients that wait for their answers. It counts appends, and not events or entries: a lone client on a fast disk makes 18,000 events a second, and may have a thousand entries in an append.
Counting only a node's own clients was a mistake: behind four relays the leader never paced, and was 72% busy at 90,000 appends a second.

A follower spent 16% of its time in waking threads for readers, often losing its core to them, and only then sent its acknowledgement. That now goes first. Jobs run on goroutines that are kept. Neither was timed alone.

As landed, one quiet run had **3.1 µs, 14.5 cores and 12 / 56 ms.** The loop went round only 1,300 times a second: a turn took 350 µs, and its socket writes and the waits for a core took as long again.
With six to eight cores withheld it still fell behind in every run.

## What each append costs

From `perf` on a Xeon, before and after each change, in ns of processor time. The runs' rates differed, so the first row is only a guide.

| change | before | after |
| --- | --- | --- |
| Whether a proof is due is kept in a dense table, and not in the session (`replica/witness.go`). What is left is the 5,000 proofs a second themselves. | 104, with few commits | 60, and 39 for signing each commit |
| A remembered result is charged to one resource, and not by adding up eleven twice. | 73 | not seen |
| A frame's rows are put together in memory that is used again. | 16 to 20 | not seen |
| The leader does not encode its own index blocks again to check them. | 59 to absorb | 21 |
| In an overload the queue looks a connection up once for each run of its appends. | 190 | under 35 |

Counting statements found what the flat profile hid: each turn searched the log's whole cache dozens of times, reading a frame's header at each step. Searching back from the newest frame took a lone append
from 75,500 statements to 68,600. In three pairs of runs the leader's turns took 174, 191 and 188 µs an append against 180, 211 and 215.

## The roofline, and why 0.5 µs is missed

At Harrowgate's load on that Xeon the turn has 2.24 µs of processor time, and 2.84 by the clock.

| | ns | what it could be |
| --- | --- | --- |
| for each turn, frame and acknowledgement | 850 | It falls with the number of turns, and so trades against waiting. |
| sealing | 470 | 240 to copy a KiB that another core wrote, and 40 to hash it |
| applying | 380 | about 100, by the model in [rows-and-orders](rows-and-orders.md) |
| deciding, and packing index blocks | 410 | about 100 |
| answering | 130 | next to nothing |

So the copy and a tenth of the fixed work would already use most of 0.5. It takes applying and sealing on other threads, and neither was built:

- **Sealing beside applying,** within one turn, is safe, since they share no memory. But a frame has about 75 appends, which is 35 µs of sealing, and to wake a thread takes longer.
- **Applying as a stage** needs a planner that reads no state. Today it reads each row's head, whether a stream is cold or closed, and the loose pointers for each block.

positions.toml needs less than 1 µs by the clock. Its best run carried 840,000 a second at 1.19 µs, and others 570,000 to 700,000. All fell behind, and a backlog made each append dearer.
The load generator took 13 cores on the EPYC, and was itself over 100 ms late.

With the last two changes of the table, and that search, the Xeon went from 673,000 a second to **864,000,** on tmpfs and 24 shared cores. Offered 800,000, it carried all at 11 / 47 ms. These are single runs of 4 s.
The turn then had 0.73 µs of processor time for an append, and 1.08 by the clock. Where that third goes is not known. The suspect is the threads that it wakes, which may take its core.

## Also tried

| | with it | without it | |
| --- | --- | --- | --- |
| Turns every 500 µs, frames gathered for a third of the latency and not an eighth, slices of 256 KiB, and three turns for a caller | 2.7 µs; 14.4 cores; 11 / 41 | 3.1; 14.5; 12 / 56 | One pair. The runs of each alone were lost to a busy host. |
| Only the gathering, for 64 clients that wait for each answer | 22,500 a second | 20,500 | Worth trying again. |
| A lone client's median on tmpfs, if the caller runs three turns | 0.47; 0.50; 0.55; 0.51 ms | 0.52; 0.38; 0.61; 0.55 | Noise. It is `931a1ef2`. |
| That, and the poller runs the turn for its own bundle | 0.46; 0.48; 0.55; 0.48 | the same | Noise. |
| Making room once for a pointer's seven varints | 37 ns to pack | 38; 41 | Not kept. |

**A lone client's median stays at 1.55 ms on the EPYC,** where the floor has 1.0. Its path has four turns of 60 to 100 µs, and three wake-ups that the floor lacks. A locked thread gave 1.61.
