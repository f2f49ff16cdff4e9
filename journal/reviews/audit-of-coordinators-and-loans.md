# An independent check of coordinators, loans and a full archive

2027-01-08

**The problem.** Groups' coordinators moved to every replica, a busy leader began to lend its state, listeners to find cold rows, edges to share their catching up, and a full archive to trim itself. The rounds were written before any of that.

**The result.** No loss, wrong answer or panic was found, and [one pause was too long](#the-closing-check). Six rounds are new, and P187 to P197. Up to four rounds shared four cores.

| round | what it adds | reached |
| --- | --- | --- |
| `coordinators` | Former members of 20 groups commit and fetch at every node | 39,500 checks through 19 faults |
| `busy` | Pipelines of up to 1,200 small appends, on the streams that all three protocols write | 35 loans |
| `couriers` | The same with conditions, closings and cold streams, where each answer is known beforehand | 621,000 appends, 353 loans, rows found ahead 136 times |
| `latecomers` | Late readers at edges | 156 joined another's fetch |
| `erase-past` | An erasure behind a frame that was given up | |
| `full-archive` | A retention for a full archive, three kills and a restore | |

Seed 5501 on 483de0f4 also held in `groups`, `bank`, `consumers`, `shipments`, `edges`, `cleaning`, `points-rows`, `mix-default`, `pipelines` and `twins`.
Seed 5507 on 6a24d691 held in `coordinators`, `cleaning-local`, `dormant`, `points`, `pieces` and `gateways-default`.

## Reaching the loan

No request or metric shows a loan, so a private build printed the counts of its traces. **The wrong guess** was that a deep pipeline is enough. Appends are decided *during* a loan only if more arrive while the helper works, and the rounds' clients wait for each pipeline.

| load | build | loans | times that appends were decided during one | verdict |
| --- | --- | --- | --- | --- |
| `busy`, `couriers` | as released | 388 | 1 | held |
| `busy`, `couriers`, `latecomers` (5503) | `LentAppends` of 1 | 15,003 | 363 | held |
| `busy`, `bank` (5502) | that, with the race detector | 580 | 0 | held, and no race |
| `tideline bench`: 20 producers, 150,000 appends a second of 100 bytes, 50 streams, 40 s. The leader is killed, handed over, paused and cut off, twice each | as released | 9,301 | 3,873 | The audit passed on 6.3 million |

So the rounds as they stand test the cache of names, and hardly its use during a loan. The benchmark does that, with Go clients only.

## That the rounds can fail

| planted bug | verdict |
| --- | --- |
| A familiar stream passes a stale condition | P10 broke 53 times, within the usual clients' first seconds. |
| A coordinator lets anyone commit | `coordinators` broke P188 8,932 times. |
| A row that a listener found is taken for absent | `couriers` broke P169, P170 and P189. |
| The leader takes a change from any coordinator | **Not caught** by `coordinators`. A commit begins with a linearizable read, so a former coordinator probably hears of the new deal first. Only the simulator reaches that fence. |

## Read, and not broken

A restore follows a note of deletion only below what its log calls archived. That looked as if it could miss a note after an outage. Fourteen ways of filling an archive, with and without a backlog, all restored with no damage.

## The check's own faults

- `erase-past` first reported P190, since it read from an index without asking to pass over removed entries.
- `latecomers` first reported P29 and P172, since it named a topic of three partitions as a stream. Both refusals are documented.

## The closing check

`telling` ran once on 5813199a, with seed 478478, six rounds at a time on 16 cores. 41 rounds held, and **`power-default` broke P5 and P144.** It was not run again.

| seconds | |
| --- | --- |
| 58.3 | Every node loses power. |
| 59.8 | Replicas 1, 2 and 5 start, and wait for the others, as they should. |
| 61.3 | The judge begins to count. |
| 63.0 | The operator's resume has elected a leader. Go's writers go on at once, and the other steady writers within a second, but for one. |
| 66.0 | The other hosts return. |
| 66.4 | That one, a franz-go producer with the advised settings, goes on. |

So it took 3.5 s from the election. It may have been dialling the silent hosts in turn, as in H8b, but that was not traced.

Of the 81 reproducers of a6f969f's bugs, 63 held, three reported their bug, and 15 could not be staged. Among losses and wrong answers 40 held, and four were unstaged, as before.
Two of the three are H3's, which do not run `give-up`. The third (H1) does not run `mark-archive`, and held once a copy of it did. So did one unstaged case of H4, and L15 once its sponsor was started. Those three copies ran on cb92dcf6.
Four of the unstaged are about removing a user, and edit `users.toml`. H6 and H17 were unstaged, and had held on cb92dcf6. The other causes were not traced.
