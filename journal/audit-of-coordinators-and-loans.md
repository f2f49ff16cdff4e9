# An independent check of coordinators, loans and a full archive

2027-01-08

**The problem.** Groups' coordinators moved to every replica, a busy leader began to lend its state, listeners to find cold rows, edges to share their catching up, and a full archive to trim itself. The rounds were written before any of that.

**The result.** No loss, wrong answer or panic was found. Six rounds are new, and P187 to P195. Up to four rounds shared four cores.

| round | what it adds | reached |
| --- | --- | --- |
| `coordinators` | Former members of 20 groups commit and fetch at every node | 39,500 checks through 19 faults |
| `busy` | Pipelines of up to 1,200 small appends, on the streams that all three protocols write | 35 loans |
| `couriers` | The same with conditions, closings and cold streams, where each answer is known beforehand | 621,000 appends, 353 loans, rows found ahead 136 times |
| `latecomers` | Late readers at edges | 156 joined another's fetch |
| `erase-past` | An erasure behind a frame that was given up | |
| `full-archive` | A retention for a full archive, three kills and a restore | |

Seed 5501 on 483de0f4 also held in `groups`, `bank`, `consumers`, `shipments`, `edges`, `cleaning`, `points-rows`, `mix-default`, `pipelines` and `twins`.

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
| The leader takes a change from any coordinator | **Not caught** by `coordinators`. A commit begins with a linearizable read, so a former coordinator probably hears of the new deal first. Only the simulator reaches that fence. |

## Read, and not broken

A restore follows a note of deletion only below what its log calls archived. That looked as if it could miss a note after an outage. Fourteen ways of filling an archive, with and without a backlog, all restored with no damage.

## The check's own faults

- `erase-past` first reported P190, since it read from an index without asking to pass over removed entries.
- `latecomers` first reported P29 and P172, since it named a topic of three partitions as a stream. Both refusals are documented.
