# Eased tests, put back or bounded

2027-01-09. An independent review listed tests that had been [loosened](changed-tests.md) after a failure, or could not fail. The IDs are its own. No product code changed for these, and no check became looser.

## E25: tests that passed however bad their bug got

| test of | its outer bound |
| --- | --- |
| An outage in the simulator | A run that misses its step is repeated with slack (`sim.Leeway`), and must then pass. The slack is the step's own time, and at least 5 s. |
| Needless moves at a shutdown | Three times the scenario's number. Its seed no longer shows the bug, so that is unmeasured. |
| A reader on busy disks | 300 entries a second. It gets 619, and the log grows by 1,007. |
| Default Kafka clients (H8b) | They resume within two minutes. The producer's test, which took 21 s, used not to wait for it. |
| kafkajs's doubles (W51) | Eight records for four. |
| A purged producer's copy (L1) | Only the copy is missing. |
| The rounds `crowded`, `distant` and `slow` | No writer pauses for over 14 s. The number of elections, and one append's wait, are still unbounded. |
| A hostile user (S6) | No wait of over 5 s. |
| A fork's lost hashes (L60) | None is new. Its oracle already excuses only the frames of a lost page that the report names. |

`make outages` and `make attack` run the tests that `make test` skips. The bounds of the three rounds and of S6 come from earlier sightings.
In one run each on three cores, `distant` and `slow` paused for 3.5 s at most, and the attack made another wait for 0.3 s. `slow` broke P24 235 times. `crowded` was not run.

Nine plans ran under 40 seeds each, to see that the slack does not rest on one seed's luck. In eight, it covered all 22 misses.
**The guess that 5 s more would do for all was wrong.** In `TestALightWriterIsServedDuringAnOverload`, of 100 seeds an append waits over 5 s in 69, over 10 s in 12, and over 20 s in one. Its bound is 30 s.

## E4: an election after chance stalls

Reviewed, and kept. A leader is [meant to hand over](../../docs/leadership.md) for a disk that is slow for 0.2 s, and the excuse needs 0.7 s, which the simulator measures by itself.
It has two gaps. It times whole flushes, so a bug that made them slow would excuse its own elections. And it excuses an election of any cause. `TestSeedsSeldomNeedAnyLeeway` now runs without it.

## E5: a rescued log's read is resumed after an erasure

Reviewed, and kept. Only one refusal is excused, and only if that member's count of finished erasures changed, so it cannot loop. The read goes on after the last batch served.
All that was served is still compared with the ledger as one sequence. A refusal that was reworded would fail the check.

## E10: clients whose own zone is lost with the leader

That case has its test again, with the old limit of 0.8 s, and fails it: 0.82 s to write and 1.51 s to read. They must find a new gateway and edge as well as a leader. The time was not traced further.
It is marked, with outer bounds of 1.6 and 3 s.

## E17: a newcomer behind a flood

The old limits are back in `TestANewcomerWaitsForOneTurnOfAFlood`, which fails. A huge write waits for 693 of a flood's writes, not 50, and a light writer does not overtake the front line for its first 70 ms.
Both come from the shared lines, which were chosen for speed. The present tests are the outer bounds.

## E19: kafkajs's widest sends, and SeaweedFS

The widest shape runs again with a log that forgets producers, and fails as [W2](../bugs/kafka/W2-forgotten-producers.md): 11 of the last 20 sends on one connection, and all 20 on short ones.
SeaweedFS keeps its 15 s. That is the other server's start, before any fault. It does step round founding's lack of a retry, which has no test.

## E23: steadiness, trips to the archive, few IDs and the better log

The sweep keeps its 2 s after an election and its 300 trips, since each commit tries new seeds and rare sound runs need them.
`TestSeedsSeldomNeedAnyLeeway` allows neither, and lets one seed in 24 fail. Of 150 further plans with all faults, and 60 of rescues, none did.

Distant sites with room for four IDs run again. One of 14 such plans held an append for over 3 s, so it is marked, and bounded as the other outages are.

The shorter wait for a better log between distant sites is **not** put back. The check follows the design, which gives that time to promise 5.
