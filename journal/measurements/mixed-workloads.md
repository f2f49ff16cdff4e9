# What three new mixed workloads showed

2027-01-08

They were written before any was run. Waits are p50 / p99 in ms, in single runs on tmpfs. Every audit passed.

| | at first, on the EPYC | |
| --- | --- | --- |
| bad-night.toml: overlapping faults | 2.4 / 446, all of it from one pause of 644 when the leader was cut off | Nothing to mend. |
| rebuild-day.toml: 1,534 replays | 6.7 / 47, against a p99 of 7 before they began. Readers of busy streams were not level by the end. | [pacing-replays.md](../decisions/storage/pacing-replays.md) |
| all-sorts.toml: deep pipelines, documents and freezes | A frozen follower held its readers for 660. | [readers-after-a-fault.md](../decisions/reads/readers-after-a-fault.md) |

## With `--kafka`, a failover stalled every client

all-sorts.toml has 3,000 topics and 626 producers. After the leader froze, each asked another node about all of them. These runs were on 24 cores of a Xeon.

| | the producers' pause |
| --- | --- |
| with 200 topics | 1,015 |
| with 3,000 | 4,055; 4,136 |
| and long queries get more of a turn when turns are few | 4,272 |
| and a session that holds its user's mean may always compute | 3,499 |
| and a named topic is charged 1 KiB | **1,967** |

My first guess was the feed's budget of 400 topics a turn, and by itself that change gained nothing. Both sides were mostly idle, and dumps of the goroutines showed two deadlocks, which only evictions and timeouts ended.
A decoded request counts toward its user's memory for replies, and 130 of them filled that. Then no session was allowed to compute, and the replica answered none of the user's queries. Either would have freed the memory.
Requests are now admitted by what they will hold, so about 20 are in hand at once.

What remains is 0.7 s for the watchdog, and I infer the rest is the 1.9 million topics that must be described and decoded.

## Slow followers

In the model, where each node has its own machine, all five faults of slow-follower.toml left appends within 1.06 times the usual p99. That had the same bytes in 16 times fewer entries, and 420 clients.
On the Xeon they had 16 to 24, with a usual p99 of 21. Spikes of that size come every second or two with no fault too. This workload's replicas run without pollers, and the spikes were not traced.
