# The rest of the wait, once a commit takes one sync

**Followed by [a round of small gains](a-round-of-small-gains.md).** Four small changes take Harrowgate from 8.7 / 15.6 ms on 14.7 cores to 7.1 / 11.8 on 14.2, with 2 ms syncs. The floor has 4.4 / 5.2. **The targets for the median, the p99 and the cores are all missed,**
and so are those for the ceiling and for bursts. No design with far fewer hand-offs was found.

## As landed

Audited runs of 20 s in turn on a 32-vCPU EPYC VM, on tmpfs with `--sync-ms 2`. Before is `1a64f8e8`, and after is `283b0231`.

| | append p50 / p99 | delivery p99 | linearizable read | replicas' cores | withheld |
| --- | --- | --- | --- | --- | --- |
| before | 9.2 / 17.4; 8.6 / 15.2; 8.7 / 15.6 | 31; 27; 29 | 5.7 / 19; 5.4 / 17; 5.4 / 18 | 14.8; 14.7; 14.7 | 0.3; 0.1; 0.2 |
| after | 8.4 / 16.4; 7.1 / 11.6; 7.0 / 11.8 | 34; 28; 28 | 7.1 / 20; 6.1 / 13; 6.1 / 13 | 14.3; 14.2; 14.2 | 0.4; 0.1; 0.0 |

These are single audited runs of 5 to 10 s after the changes. Twelve pollers, with 20 of Go's processors, raise the ceiling and seem to cost Harrowgate, so they were not kept. To start them only under need was not tried.

| | eight pollers | withheld | twelve | withheld |
| --- | --- | --- | --- | --- |
| harrowgate.toml | as above | | 8.1 / 15.4, on 14.9 cores | 0.1 |
| producers alone, offered 450,000 | **395,000 saved,** 157 / 4,964 | 0.9 | 447,000 saved, 77 / 3,426 | 0.2 |
| bursts.toml | 10.9 / 80 | 1.4 | 7.9 / 67 | 0.2 |
| positions.toml | 1,000,000 saved, 13 / 31 | 0.1 | | |
| `--tls` | 9.4 / 22.5 | 0.0 | | |
| `--kafka` | 10.2 / 23.9, and deliveries 71 | 0.1 | | |

The landed code has four flushes in flight, and the run below that carried 450,000 at 23 / 62 had twelve. That is the next thing to time alone.

## The method for the rest

2027-01-10. Waits are p50 / p99 in ms. Five replicas and the load shared a 32-vCPU EPYC VM, with the data on tmpfs and `--sync-ms 2`.
[A throwaway build](the-rest-of-the-wait.patch) on the first form of the one-sync commit, which had no floor records, timed each hop and read its settings from shared memory.
Settings took turns in random order, with three spells of 1 to 1.2 s each. **Those runs have no audit.** The p99s of one setting's spells differ by 2 ms or more, so only medians and cores can be told apart.

The host withheld 2 to 11 cores in most of two of the five sets, and in parts of the others. Appends then took 10 to 480 ms at the median, whatever the settings. Those spells are left out unless it says otherwise.

## The roofline

Means, in ms. At half of the load cores are seldom short, so that column is what the design itself costs.

| hop | half of the load, before | the full load, after | the least that it could be |
| --- | --- | --- | --- |
| the generator is late | 0.31 | 0.40 | 0, with a process for each client |
| the poller's round, and the wait for a turn | 0.26 | 0.34 | 0.05 |
| gathering a frame | 0.30 | 0.32 | 0.3, unless there are more frames |
| drafting | 0.10 | 0.12 | 0.05 |
| to a follower's turn | 0.48 | 0.61 | 0.2 |
| its write | 2.43 | 2.52 | 2.1 |
| the slowest of five, and the acknowledgement | 0.8 | 0.95 | 0.2 |
| from the commit to the poller's reply | 0.56 | 0.56 | 0.05 |
| sockets, and the rounds of both ends that read them (by subtraction) | 0.95 | 1.3 | 0.1 |
| **all** | **6.2** | **7.1** | **3.05** |

So **a median of 6 is what this design has on an idle machine,** and the waits for cores add under 1 ms. Nothing but the sync is over 1.3. Five of the hops are waits for a paced loop, and each trades against cores.
A lone client, for which nothing is paced, has 3.5 / 4.3.

Half of the load takes 10 of the replicas' 13.8 cores. By `perf` about 3 of those are the followers' work for each frame: 0.7 ms at each of them, in five turns and their wake-ups.

## Each change alone

Each row takes one change out of the first, at the full load, with 0.3 to 0.7 cores withheld.

| | append | each spell's p99 | delivery p99 | leader + followers | |
| --- | --- | --- | --- | --- | --- |
| all | 6.8 / 13.2 | 9.7, 14.0, 14.2 | 29 | 5.6 + 8.2 | An earlier spell of 2 s had 6.6 / 10.5. |
| turns 250 µs apart, not 125 | 7.1 / 12.6 | 10.6, 12.8, 14.0 | 30 | 5.5 + 8.3 | kept. At half of the load: 5.9 against 5.6. |
| frames drafted on another thread from 128 KiB | 7.6 / 24 | 12.3, 13.4, 30 | 40 | 5.5 + 8.2 | kept, as from 224 KiB. The host took 1.2 cores here. A draft's mean on a busy host was 0.8 ms against 0.2. |
| a round of heartbeats for every linearizable read | 7.1 / 14.6 | 11.4, 18.6, 11.4 | 29 | 5.6 + 8.5 | kept: they are 4 ms apart beside four frames or more. Their median rose by 0.7 ms with all four changes. |
| each job wakes a worker, and the anchor's write a goroutine | 6.9 / 11.6 | 10.2, 11.6, 12.4 | 28 | 5.6 + 8.5 | The first half is kept: a worker runs a job that its own turn starts. The halves were not timed apart. |
| the end of an anchor's write always brings a turn | 6.7 / 11.6 | 10.5, 10.9, 13.4 | 28 | 5.6 + 8.2 | A tenth more turns, at no cost that showed. Dropped. |
| none of the changes | | 15.0, 12.8 | | | Its third spell was void. |

**Holding a crowd's reads for 16 ms, not 8,** was timed at half of the load, together with leaving out acknowledgements of frames that have committed. The median stayed at 6.0.
The replicas went from 10.8 cores to 10.0 and the generator from 6.3 to 5.6, and the delivery p99 from 15 to 24. The acknowledgements are not left out in what landed. The holds now end every millisecond.
They used to stretch to 20 ms while the stage waited for a core. That rule and its reading of `schedstat` are gone, since the holds now also follow the queue of writes.

I also shortened the time for which a read counts as heavy, to two pauses, without timing it. The model's test of readers on starved cores then had an append p99 of 217 against its limit of 200. It passes with four, as before.

## What did not pay

Each is added to the first row above.

| | append | delivery p99 | leader + followers + generator |
| --- | --- | --- | --- |
| *nothing* | 6.8 / 13.2 | 29 | 5.6 + 8.2 + 10.4 |
| pollers' and producers' rounds of 280 µs | 6.7 / 11.7 | 28 | 5.6 + 8.1 + 10.6 |
| frames 1 ms apart | 7.2 / 11.9 | 28 | 5.4 + 7.9 + 10.4 |
| holds of 20 ms | 6.7 / 11.1 | 31 | 5.5 + 8.3 + 10.3 |
| the fan-out's and readers' rounds of 2 ms | 6.9 / 12.6 | 31 | 5.6 + 8.1 + 10.3 |
| readers delay TCP's acknowledgements (1.2 cores withheld) | 7.3 / 15.0 | 31 | 5.5 + 8.1 + 10.3 |
| Reno, not BBR | 6.7 / 11.7 | 28 | 5.5 + 8.5 + 10.3 |
| readers' threads under `SCHED_IDLE` | 7.4 / 13.4 | **52** | 5.4 + **9.3** + 10.6 |
| the syncs' delay blocks a thread, and is no timer of Go's | 7.3 / 12.4 | 29 | 5.5 + 8.3 + 10.4 |

At half of the load, rounds of 200 µs and turns of 100 gave 5.4 against 5.9, for 1.4 more cores. Each process on its own cores gave 5.6, and no collections 6.0. Busy pollers that never wait in `epoll` gave 5.8, and are not kept.

## The ceiling

Single runs of 2 to 9 s, with under half a core withheld.

| | saved a second | append | cores: leader + followers + generator | |
| --- | --- | --- | --- | --- |
| producers alone, audited | 350,000 | 10.0 / 22 | 8.6 + 5.8 + 9.5 | The eight pollers are 77% busy, and the turn 44%. |
| producers alone, 12 flushes in flight | 448,000 | 23 / 62 | 8.7 + 6.9 + 10.7 | 11 of the mean's 25 ms are in sockets and clients, 8.3 in replication. |
| that, with rounds of 900 µs | 448,000 | 24 / 62 | 8.6 + 7.0 + 10.7 | |
| positions.toml, 12 flushes, audited | 999,000 | 13 / 37 | 7.1 + 6.4 + 11.3 | The generator's p99 of lateness is 11. |
| that, with 12 pollers and 24 threads of producers, audited | 767,000 | 588 / 4,510 | 4.7 + 7.8 + 14.6 | It fell behind at the start, with 50,000 page faults a second in the generator. |
| bursts.toml, audited | 152,000 | 7.0 / 50 | 5.4 + 7.7 + 10.9 | |

At 450,000 the leader takes no more cores than at 350,000, so I infer that its eight pollers are full, and that only larger batches from the clients carry the rest. A burst of bursts.toml is 385,000 a second beside 3,000 readers.
Twelve pollers were tried twice at 450,000 in this build, and both runs lost 2 to 4 cores to the host.

## Wrong guesses

- **That the wait was for cores.** With one sync, halving the load takes only 0.7 ms from the median.
- **That deliveries came in harmful bursts.** The threads queued for a core fell from about 21 to 16, but no spell tied that to the holds.
- **That the host withholds cores after a minute of load.** Three sets looked so, and the fourth began that way and then recovered.

Not tried: reusing frames; one checksum for a frame's four copies (0.1 cores); one goroutine for all four links; fewer writes to the anchor while every voter keeps up.
