# Counting by topic and user, lag in seconds, and traces

**The problem.** On call one could see that appends were refused, but not whose, nor which topic had grown. Counters by stream are out
of the question with millions of streams, and the main job leaves a few hundred nanoseconds an append for all bookkeeping.

## Bytes and errors

| option | verdict |
| --- | --- |
| Count in the state, as entries are applied | Not built. It costs the turn, which is the bottleneck, and knows neither protocols nor reads. |
| Prometheus's `CounterVec` | Not built. A hash, a lock and a shared cache line for each append, and no bound. |
| Sample bytes, as a heap profiler does | Not built. A quiet topic would show nothing, and then 64 KiB. |
| **A meter for each session, over a table of 1,000 topics** | Exact. Shared counters are touched only when a session's topic changes, and a user's only at a scrape. |

`go test -bench CountAppend -cpu 1,4 ./internal/server/traffic`, on four cores of a busy Xeon, in nanoseconds of one core for each batch:

| topics that a session goes round | 1 | 200 | 100,000 |
| --- | --- | --- | --- |
| one session | 27 to 36 | 61 to 75 | 146 to 158 |
| four at once, all adding to the counter of `(other)` | 34 | 125 | 620 |
| four at once, each keeping its part of that until a scrape | 36 | 122 | 130 |

In a profile of Harrowgate at half rate, the meter's own functions have 0.6% of all samples, the generator's included. With every lookup in a map of strings,
whoever made it, that is 1.2%. None is on the turn. Latency was not compared with and without it. The next step would be to keep the topic's counters beside each interned name.

The first 1,000 topics get in. Names that only pass would then keep a busy topic out for good, and to replace the least recently used
would make thousands of series a minute. So a full table samples the rest by bytes, at most once a second, and a name that is in 3 of the last 32 samples replaces the quietest.

**Wrong guess.** The first sampler took whichever batch crossed a multiple of 64 KiB. With steady traffic that fell into step with one
session, and in the test a topic with half of all bytes was not admitted in 100 s. The draw is now random, and it got in after about 11 s.

## Lag in seconds

To read the entry at each committed offset costs a trip to the archive for each consumer that is far behind, at each scrape, and gives the producer's clock.
The monitor instead remembers where each lagged stream ended at earlier scrapes, 48 of them, thinned so that the error is a fraction of the age.
After a day of scrapes it is never too high, and at most a third too low. It starts again at a restart.

## Traces

A retry has a new span, and retries are compared by a digest that covered all headers. So saving `traceparent` would have turned a repeat into `sequence_conflict`.

- **Leave out only what the HTTP door added.** That needs a mark in the request and in a bundle's row, and fails a Go program that sets the header itself.
- **Leave Kafka's digest alone,** since its clients resend the same bytes. That was my first plan, and is wrong: sarama's dispatcher runs its interceptors again for a retry.
- **Leave both of the trace's headers out everywhere.** Chosen. Digests of records without them are unchanged. The price is that a traced append from before the upgrade
  no longer matches its retry, which is in the changelog.

A proxy may add a trace unasked, so at HTTP it is left off an append that it would take over a limit. In Go the caller asked, and it counts.

## Awkward input

Five ways in, at HTTP and the command line, were each given 11 to 41 variants of one file, and misread none. Sixty commands by hand found three faults:
`--offset 010` meant 8, as did `trim --before 010`; a read beyond a stream's end named the log's end; and `streams` held all rows in memory before it printed one.
With 200,000 streams its first row now takes 28 ms, not 790, and all of them 0.9 s, not 1.6.
