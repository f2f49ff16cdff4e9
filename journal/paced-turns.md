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

While a node's own clients append over 40,000 times a second, one goroutine runs its turns, at most every 250 µs (`host/pace.go`). Below that nothing changes, since each pause would
lower the rate of clients that wait for their answers. It counts appends, and not events or entries: a lone client on a fast disk makes 18,000 events a second, and may have a thousand entries in an append.
