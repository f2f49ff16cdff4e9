# Half a million streams

2027-01-04

`shipments.toml` spreads 100,000 appends a second over 500,000 streams. Its p99 was 122 ms, and the aim is 1.25 times that
of the same load on 500 streams.

    go test ./internal/core/state -run '^$' -bench Append -benchtime 2000000x

## What the profile said

We expected the collector and the checkpoints. A profile of the leader put the collector at 1% and the state at 2.3 of the
thread's 3.9 seconds: misses in the processor's cache, and index blocks. With more streams than the limit on loose pointers,
the leader swept the table and wrote a block for every stream that had even one. That was a block for most appends, in
bursts, and a block of one pointer frees nothing, since it needs a pointer itself.

## What we changed, one step at a time

One run each on a 32-core machine that ran nothing else, 22 s, audits passed. The per-append cost is the benchmark's, on a
busy machine where runs differed by 20%. On 500 streams it was 1.1 to 1.3 µs throughout.

| | p99 | a typical second's p99 | per append | heap | one collection |
| --- | --- | --- | --- | --- | --- |
| before | 107 ms | 85 ms | | | |
| checkpoints paced and staggered | 94 ms | 88 ms | 3.8 µs | 147 MiB | 67 ms |
| a quiet stream is indexed when it is appended to, three pointers at a time | 119 ms | 25 ms | 2.8 µs | 164 MiB | 53-154 ms |
| rows kept encoded, behind a cache of 8,192 decoded ones | 48 ms | 22 ms | 4.5 µs | 60 MiB | 7-15 ms |
| rows prefetched sixteen at a time | | | 3.4 µs | | |
| the same load on 500 streams | 21 ms | 17 ms | | | |
| that, with deliveries cut from 2 million a second to the 100,000 that shipments has | 8.8 ms | 7.4 ms | | | |

The third row's p99 is one stall of 270 ms that we did not trace. So the index was the steady cost, and the encoded rows
**cost** processor time: they buy memory and short collections, and we then had to win the time back.

A later set on a noisier machine, at a later commit, showed why that matters. The leader's thread was 95% busy on 500,000
streams and 70 to 77% on 500, and the p99 was 186 and 789 ms, against 47. Without any checkpoints it was 88 ms, with the
thread as busy. A quarter of the thread went on moving rows into the cache and out again. So a small row that is not cached is now read
and extended where it lies (`index.Encoded`). Side by side, the benchmark's excess over 500 streams fell from 2.3 to 1.2 µs.

## Where it stands

At `4b93c80`, three runs of 15 s each, in turn, audits passed. The host took processor time from the machine throughout, so
each run is given with how long its processors waited.

| | p99 (seconds waited) |
| --- | --- |
| 500,000 streams | 48 ms (135), 44 ms (130), 23 ms (7) |
| the same file with 500 streams | 273 ms (264), 138 ms (87), 52 ms (79) |

That is within 1.25 times, but it is **not good evidence that the aim is met**. The machine was disturbed, and on 500 streams
the same consumers receive twenty times as much. Against equal deliveries we have only the 8.8 ms above, from an earlier
commit, and the quietest run here is 2.6 times that. What is left is about a microsecond an append on every replica's one
thread. The next step would be to apply streams' rows on another thread.

## What we did not build

- **Checkpoints of only what changed.** Between two checkpoints this load makes about 550,000 appends, which touch well over
  half of the rows and so every page. That would write nearly as much, and recovery would need a chain of files.
- **Fixed-size rows, with pointers in a pool.** A reader's job holds a stream's pointers while the state moves on, so the pool
  would need its own collector, or each read would copy them.
- **Seven loose pointers to a stream** would halve the blocks, which are a third of what is left. It would also make the
  snapshot about a third larger, and that counts against promise 5.
- **A smaller cache.** 1,024 rows were 14% faster than 8,192 in one run, but Harrowgate's 2,000 clients would not fit.

## Checkpoints

A checkpoint's writes are spread over a second, and each replica takes its own at a different point of the log. The first did
little here. The second mattered elsewhere: each checkpoint queues a manifest before the log's next write, and with all five at
once no majority was free.
