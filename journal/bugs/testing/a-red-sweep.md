# Why the sweep was red after the new write path

2027-01-04

    tideline sim --seeds 1..3200
    tideline sim --seeds 1..3200 --kafka

## The problem

At `7452c14`, 2 plain seeds of 3,200 failed, and 4 with `--kafka`. A few commits later 4 of 3,900 plain seeds failed.
`make sweep` needs a rate well under one in 10,000. Any change shifts the seeds, so each failure was diagnosed from its trace,
and a seed that passes afterwards proves little.

| seeds | what the trace showed | change |
| --- | --- | --- |
| 2324 (promise 5), 2304 | A duplicate of a compact frame asked for its repair again. The leader repairs a frame once, so the follower's queue stood still until it timed out. | The receiver drops a compact message that is no newer than the last. |
| 3749 (promise 5) | A new leader could commit only through a follower that was far behind. The 2.8 s that it gets for that ran out, but the same bytes then counted as load. | A leader has no load before its first commit. The pause fell from over 5 s to 3.5 s. |
| 3148 (promise 5, at `372d72c`) | A leader could not read most forwarded writes. It ignored its followers' probes for 0.6 s after each, but its clock ran five times too fast. | It ignores a number of probes instead. |
| `--kafka` 428 (promise 5) | The same, but the leader was busy, so its followers put the unanswered probes down to load. | It steps down by itself when it cannot read a majority's writes. A first version added them to the followers that distrust it, and held a needless election after the fault had ended (seed 192). |
| 3589, `--kafka` 2176 | A leader that lost 44% or 20% of its packets was kept. With tiny limits, 6 KB in 0.6 s counted as load. | Lost packets are put down to load only above 1 MiB in 0.6 s, as they already were with the default limits. |
| `--kafka` 2214, 2176 | A follower saved a few writes and lost the rest. Its client took that for a queue, stayed, and then tried only relays. | After an unknown result, a lack of progress is a stall. |
| 461 | A read of the archive made 520 entries a second, and the log 635. | Larger turns, and one job for each segment. |
| `--kafka` 1929 | A Kafka read got nothing from the archive for 4.2 s. The cause is inferred: its turns had been short for lack of credit, which raises the stride. | Only a full turn raises the stride. |
| 3359 | One of the rescued three was still shutting down, and the other two replicas were down. | The check was wrong. See below. |
| `--kafka` 2136 | A consumer group reads the archive too slowly. | None. It is listed as open in [simulator.md](../../../docs/simulator.md). |

## Reading the archive

| seed 461 | entries a second |
| --- | --- |
| four chunks a turn, a job for each | 520 |
| sixteen chunks for a lone read | 745 |
| and one job for each segment | 855 |

Four times the turn gave only 1.4 times the rate. A turn waits for its slowest request, and the simulated archive has a long tail, so
the number of requests matters more than how many go at once. With the larger turn alone, that plan still failed under 1 seed of 60, and
with both changes under none. Index blocks are still read one after another, so the margin is thin.

## The check that was replaced

The check of steadiness forbids an election once the rescued majority follows one of its own. In seed 3359 a member had been told
to shut down before the rescue, and exited 0.7 s after it. It came back unproven, and with the other two down only an unconfirmed
election can make it count. So the majority is now settled only when none of it is shutting down. It is judged as before from the
moment that the member is back, and the limit on each append's time applies throughout.
