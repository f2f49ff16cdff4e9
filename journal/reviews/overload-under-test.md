# Overload under test

**Current.** An independent test of [the policy for overload](../decisions/writes/one-policy-for-overload.md) found no wrong answer. Floods starved no reader, upload or rebuild, and no writer that sends one append at a time.
It found two regressions beside a majority that keeps stalling: a frozen leader was replaced too late, and a far worse one not at all. `f9ddd993` narrowed both, and [a later rule](../decisions/consensus/stalls-that-all-share.md) cures them in the simulator. 2027-01-10.

## Method

Three or five real replicas and all their clients shared three cores of a crowded machine, with data in memory, for 25 minutes. So times are rough, and most cases ran only once or twice.
One light writer for each of Go, HTTP and Kafka recorded every answer, and the log was then read back against that record. A live reader checked its offsets. [The program](overload-under-test.patch) takes a script of steps.
A stall is written as 450/500: the process is stopped for 450 ms of every 500, each out of step with the others. Pauses are the Go writer's.

There were 24 such runs on four commits from `6bf341d2` to `f9ddd993`, with 43,701 answers, and eight on `122d1224`. Those leave the floods' own entries unchecked. Seven runs of `tideline bench`, one through Kafka, audited every entry, and passed.

## What was found

| case | `122d1224` | before `f9ddd993` | with its cap of 100 ms on a hiccup |
| --- | --- | --- | --- |
| The leader is frozen, cut off or muted. Two of three voters, or three of five, stall 450/500 | pauses of 3.1, 3.3 and 4.5 s | 5.5 to 6.1 s in 6 of 6 | 3.1 to 3.5 s in 4 of 4 |
| The same, and all four followers stall | 4.7 s | 6.2 s | **5.3 and 5.8 s** |
| The leader stalls 900/1000, and two followers 300/600. Its writes wait up to 1 or 2 s, and another's up to 0.6 | replaced in 2 of 2 | kept in 2 of 2 | **kept in 2 of 2**, and in 1 of its author's 2 |
| The same beside four followers at 150/200 | not run | kept | **kept in 2 of 2** |
| All that the leader sends is 200 ms late, and two followers stall 100/500. Appends take 400 ms, and another's 2 | replaced in 2 of 2 | kept in 3 of 3 | **kept in 1 of 2** |
| All three stall 700/1000 | elections, and a pause of 13.8 s | an election, and 4.0 s | **elections, and 6.0 and 12.1 s** |

*Kept* means for all of the 7 to 12 s that the fault lasted.

**stalls-1, the pauses.** The frozen leader seems to have been dropped only by `Patience`, which grew by six hiccups, to 3 s. A follower that stalls may not hear a majority, which the rule on silence needs.
The cap cures that part. It also gives back most of what the policy had gained when every replica has long stalls, as the last row shows.

**stalls-2, the leader that is kept.** `Baseline.Limit` allows a hiccup for each of six steps, however rare the stalls are. With every hiccup set to nothing, both bad leaders were replaced, in one run.
Two guesses did not help: to scale the hiccup by the share of time that is stalled in `IsDistant`, and in `Limit` too. So the cause is not fully known. No test in the simulator has a bad leader beside a majority that stalls.

## What held

| trial | result |
| --- | --- |
| The leader alone has 5, 15 or 30% of a processor, the lowest priority beside busy loops, a delay of 100 ms, a link of 10 Mbit/s or slow syncs; or 10% in a flood | replaced each time, with pauses of at most 1.2 s |
| All five have 15 or 30% of each 100 ms, once in a flood, and the leader is cut off, frozen or given slow syncs | no election before that, and pauses of at most 1.5 s |
| Floods through Go, Kafka and HTTP in turn, of up to 670,000 entries a second | no election. The light writers' worst wait was 190 ms, or 420 beside 600 readers |
| All three floods at once, on 660 connections, with syncs of 300 ms for 24 s | no election; light writers waited at most 1.2 s; memory levelled off near 0.9 GB |
| 50 writers of 80 a second, with timeouts of 3 s, beside a flood and syncs of 300 ms | 24 appends failed, against 41,989 on `122d1224` |
| The archive is away for 10 s of a flood, and returns for only one replica | a backlog of 48 segments was gone in 17 s |
| A follower is wiped in a flood, and then the other is killed; with and without `retain_mb` | it was whole within 5 s, and no pause passed 250 ms |
| A replay of 1.2 million entries in a flood | 6.8 s |
| 600 live readers after a flood | their median was as before within 2 s |

**Not explained.** One `bench` run had a flood of 26 s, a kill of all five and slow syncs. A client paused for 5.8 s, and writers of 80 a second waited about 3 s.
A shorter run on `f9ddd993` paused for at most 2.1 s, but those writers still had a p99 of 2 s, and 678 of their appends were never saved. The load generator was itself up to 2.9 and 0.9 s late.
The trial of 50 writers above was made to show it apart from that. There they waited about 280 ms in the flood, and up to 1.1 s, much as on `122d1224`.

## The tests that were changed

| test | verdict |
| --- | --- |
| `TestAFollowerCatchesUpInTimeThroughATinyWindow`, unmarked | Its limits are the same, but it ran one seed, and at `1a64f8e8` passed with the fix switched off. It now runs 24. The fix is real: 6 of 30 seeds missed without it, and none with it. |
| `TestALightWriterIsServedDuringAnOverload`, unmarked | Stricter: the same plan and seeds must now pass. |
| `TestAFollowerIsStrainedOnlyWhileTheTailIsLate`, and the list of layers | A new name and a new package. As strict. |
| The model charges for ordering when a frame is sealed, and not when it is applied | The same cost for each entry. Fair. |

The model's new tests allow light writers 300 and 500 ms when disks or links are scarce, and an archive's return three times the p99. The targets are 100 ms and one and a half times.

## Not tried

Relays, gateways, TLS, several users, Kafka's and HTTP's readers in a flood, real disks, real processor quotas, full links, a cut of only what the leader receives, and any flood longer than a minute.
`f9ddd993` had five minutes.
