# Finding a cold row before its append reaches the turn

2027-01-08

**The problem.** The [carrier's load](cold-rows.md#measured) had a p99 of 25 ms at 100 million streams and 7 on 500, where 1.5 times is allowed.
In a profile at 6 million the leader's turn took 5.4 µs an append, against 2.4 on 500 streams. Of the difference, 1.3 was applying. Nearly all the rest was for appends that stepped aside:
each cut its bundle, opened a siding, joined a job, came back through the queue and was looked up again.

    go test ./test/streams -run - -bench Carrier -benchtime 1x -timeout 1h -millions 1,10,100 -timings 3 -for 12s

`-profiles DIR` saves the leader's profiles.

## Who searches

Weighed on paper. Only the last was built.

| option | against |
| --- | --- |
| the poller itself | A slow disk would stop every connection that it serves |
| a job, started as a bundle arrives | The turn still looks each name up twice, and starts and finishes 10,000 jobs a second |
| a goroutine, for the poller's whole bundle | Appends to busy streams would wait for others' reads |
| **a goroutine, for a second bundle that has only such appends and what their sessions send next** | more and smaller bundles, and a goroutine to wake for each |

A lookup gives up after 20 ms, or when its session sends anything but an append, and at most 128 run. It reads only leaves. Whatever it leaves unsettled takes the old path,
which still borrows blocks, fills the cache, shares the disk among users and refuses clients. So do wide appends, HTTP's, and **all that come through a proxy**.

## What the turn believes

I had expected to need a true filter of the names in memory, kept by the turn and read by pollers, since the finder's results rest on the name not being in memory when it was sought.
None is needed. Within a generation no row leaves memory, and rows change only there. So the turn checks two things as it decides: that the generation is the one whose files were searched,
and that the name is not in memory now. Merges, deletions and the age of the search then do not matter.

That leaves the pollers' filter a mere guess, so they keep it themselves: the names that they have seen in the generations that are in memory. A wrong "unseen" costs one needless read, and a wrong "seen" the old path.
Millions of refused names would fill it, and send all down the old path until the generations next turn.

The simulator's listener searches for every name, in a view that may be five generations old. Seven bugs were planted, and were caught in 1, 2, 2, 2, 37, 63 and 63 seeds.
The order of a session's bundles is the real listener's business, and `session/lookups_test.go` checks it.

## Each change

Six million streams on 24 cores of a Xeon that other work shared, for 12 s, once each. Times are p50 / p99 in ms. The turn's share of the time repeats well there, and the p99 does not.

| | the turn | appends | on 500 streams, with a turn of 0.39 |
| --- | --- | --- | --- |
| before | 0.70 | 4.1 / 14.1 | 1.9 / 5.9 |
| rows found ahead | 0.58 | 4.1 / 12.4 | 2.4 / 6.7 |
| and the next three | 0.57 | 2.5 / 7.2 | 1.9 / 6.6 |

| change | by itself, as the middle of three runs |
| --- | --- |
| A leaf is searched without putting names together, and links are skipped unread | `BenchmarkFindInAFullFile`: from 9.6 µs to 7.5 |
| A flush sorts seven bytes of the names at a time, as numbers | `BenchmarkGeneration/sort`: from 760 ms to 440 for a million, and from 119 MB allocated to 20 |
| A table's last page gets room for all of its rows at once | `BenchmarkGeneration/fill`: from 311 MB allocated to 120, and no faster |
| **Lost:** slack behind each row, so that one which grows moves no others (commit 56ad2c9c) | `BenchmarkTurn/shipments`, four runs: applying took 1.05 to 1.69 µs, against 1.14 to 1.81. That is within the noise, for 30 MiB more |

I tried the last because `pages.put` had a ninth of the turn's samples in `shipments.toml`. It seems that the wait is for the row's first line, and that the move after it is nearly free.

## Together

All data was on tmpfs. Each figure is one timing's p99 in ms, and every audit that was reached passed. The EPYC is a VM with 32 cores.

| | 500 streams | 1 to 1.7 million | 10 million | 100 million |
| --- | --- | --- | --- | --- |
| EPYC, before, 10 s | 23.6, from its first three seconds | | 27.1, with a turn of 0.86 | |
| EPYC, after, 12 s | 6.7; 6.0; 6.2 | 8.4; 8.1; **12.4** | **1,965; 940; 901** | |
| the same, straight afterwards | 46; 32; 19 | | | **not reached** |
| the Xeon, 6 s, once the leader also applied on a second thread | 6.1 | | 6.7, with a turn of 0.58 | |

During the second and third rows the VM waited 626 and 460 core-seconds for its host, against 17 during the first. I take that for the cause of the collapse at 10 million, since 500 streams then had seven times their p99,
and the fill took twice as long for each stream. **It was not shown,** and an earlier run on that machine also fell behind at that size. The slow fill ran out of its time at 90 million, so **the target at 100 million is unmeasured.**
`shipments.toml` has no cold rows, gains nothing from the lookups, and was not timed there again. On the busy Xeon one pair of 10 s gave 13.6 against 8.1, or 1.7 times, with turns of 4.3 and 2.8 µs.

## What is left

- Applying is now the largest part of the turn, at 1.6 µs an append. A bundle with found rows also takes the state back from the thread that applies.
- A proxy could send ahead the names that it has not seen.
- A generation of 96 MiB is flushed on all replicas at once. In one log of the slowest twentieths of a second, the two worst went with collections. No merge ran during it, so their share of the tail is not known.
