# Floor records and stalls, under test

2027-01-10. An independent test on real processes, on six cores of a crowded 32-vCPU VM. Each figure is one run. **No acknowledged entry was lost.**

## Recovery

| what was tried | result |
| --- | --- |
| The new round `gone-records`: the one holder in reach has a damaged last write, an old anchor, and floor slots of zeros or of garbage, or with one sector left | No `resume` succeeded. 0.2.0 loses the entry in the same round. The refusal is a timeout, whose message now names damage as a cause. |
| `unsealed`, `unsealed-resume`, `unanchored-resume`, `last-writes`, `troubled-anchors`, `blackout`, `waits`, `full` and `reverted` | All held. `last-writes` restores images of running disks. |
| A roll from 0.2.0 and back, with a power cut and a `resume` in each direction | No disk was put in doubt. 0.2.0 goes round its slots, so only a disk with fewer than nine anchored writes has a blank one. |
| Three replicas start on full disks, and lose power again | None was in doubt. Their slots had been allocated before. |
| One of three reboots beside a full follower | Appends paused for 0.8 s, and 1.4 s when it was the leader. |
| A leader returns after 0.9 s, beside a hung archive and two dead replicas | Appends paused for 0.9 s after that, as in 0.2.0. |

A manifest that is cut short to its first four blocks passes for one that never had slots. That is a rollback of the file, and so is [as it always was](../bugs/recovery/N70-a-floor-record-that-is-gone.md#the-rule). It was read, and not tried.

## Stalls

The new round `stalls` uses SIGSTOP and SIGCONT. 400/600 is stopped for 400 ms of every 600, out of step with the others. A new Go client appends for 10 s.

| case | new leaders | longest pause, s | in 0.2.0 |
| --- | --- | --- | --- |
| All, 90/120 | 0 | 0.4, 0.6 | 0.4 |
| All, 400/600 | 0 | 1.8, 2.2 | 2.6 |
| All, 700/1400 | 2, as stalls-2 allows | 1.4 | |
| The leader, 700/800 | 1 | 0.7 | |
| Two followers, 700/800 | 0 | 0.2 | |
| Three followers, 700/900 | 0 | 0.3 | 0.4 |
| The same, and the archive's syncs take 200 ms | 0 | 0.9 | 0.9 |
| Four followers, 400/600, and the leader is killed | 1 | **4.9, 6.9** | 4.2 |

**stalls-3.** The last row breaks the round, which is kept as it is. In the run of 6.9 s the election ended after about 1.6 s, and clients that were already connected had appends saved after 2.7 s.
So the rest is the new client's. It may be that it passes over nodes that ignore a ping for 300 ms, and needs one write for its ID before its first append. That was not traced.

In a flood on disks that take 300 ms for each flush, one at a time, replicas peaked at 220 to 300 MB, against 320 to 550 in 0.2.0, which had saved more beforehand. There was no needless election.
Seals took over a second, and a new client saved nothing in 11 to 15 s, as in 0.2.0 (11 to 12 s). That is K62's kind.

## The test of proxies

`TestWritersUseProxiesOnlyWhenTheLeaderCannotCarryThem` had failed with a p99 of 36 ms, against a limit of 30. **No commit is to blame.** These are seeds 1 to 8 of its heavy load, in ms. The test uses seed 1.

| code | seed 1 | least | mean | most |
| --- | --- | --- | --- | --- |
| 1deff116 | 15 | 13 | 20 | 31 |
| 904bc3f8 | 36 | 8 | 21 | 36 |
| 8b952560 | 19 | 18 | 20 | 23 |
| c9bc6f0f | 18 | 8 | 22 | 29 |

In each slow run one follower sends about 11 MB/s to clients, and also forwards a full share of the writes. Its link is then 83 to 95% full. In the runs of 8 ms it forwards almost none.
So the cure is for writers to leave a proxy whose link is nearly full, sooner than they do. That was not built, and the test is unchanged. Any change that shifts the model's events can tip it again.

## Also found

[seeds-12](../bugs/testing/seeds-11-after-the-floor-records.md) is fixed. `TestAReadOfTheWholeLogPassesTheAuditTrailAtEveryNode` fails without that. Its shrunken plan failed under 11 of 300 seeds, and then under none.

## Not tried

A forced restart on the wrong side of a fork, a reverted follower beside an archive or beside stalls, processor quotas, and the leader's queue beyond the rounds' own floods.
