# Stalls that all share

**Current.** A leader is allowed only the stalls that it shares with a majority, and a replica's own stalls time out none of its elections. That cures stalls-1 and most of stalls-2 in the simulator. [Real processes](../../reviews/commits-and-stalls-under-test.md#stalls) did about as well as in 0.2.0.

2027-01-10.

## The problem

[An independent test](../../reviews/overload-under-test.md#what-was-found) found that the allowance for hiccups delayed the replacement of a frozen leader, and kept a far worse one for good. No plan could show that, so plans got the step
`starve WHO to N percent of each TIME`. A stall is written as 450/500: stopped for 450 ms of every 500, out of step with the others.

## What was tried

Each figure is the seeds that failed, of 60. Those under *no allowance*, and the 26 and 22 below, are doubled from 30.

| case, and what must hold | before | no allowance | now |
| --- | --- | --- | --- |
| Four followers stall 450/500, and the leader is frozen: an append in 5 s | 48 | 50 | 0 |
| All five do, and the leader is cut off: the same | 48 | 50 | 0 |
| The leader stalls 900/1000, and two followers 300/600: replaced in 7 s | 60 | 8 | 0 |
| The same beside four at 150/200 | 60 | 26 | 0 |
| The leader's round trip is 200 ms, and two followers stall 100/500: the same | 36 | 36 | 0 |
| All stall 70/100: no election | 0 | 16 | 0 |
| All stall 150/200, or 450/500: the same | 0 | 0 | 0 |
| All three begin to stall 700/1000: the same | 39 | not run | 3 |

**A wrong guess:** that the allowance was the cause of both. Without it the frozen leader was noticed sooner, but no election ended. A replica that woke began a new pre-vote, and so threw away the grants that it had just read.
Nor was the distant leader shielded by it. Each stall made the links look unreliable, and then nobody thinks that another leader could do better.

| rule | what it gained |
| --- | --- |
| A replica's own stall does not count against its poll. Silence is allowed for only as far as the leader's own stalls explain it. | The first two rows. The two were not measured apart. |
| A leader whose stalls are over twice a majority's, and 100 ms more, gets no allowance. Statuses carry the whole length from format 9 on. | The next two, to 26 and 22. |
| One that keeps stalling so for over 0.6 s is distrusted, however the links look. A peer that may be in a stall still counts for the majority's. | Those two, to 0. |
| Stalls of up to 120 ms make no link unreliable. | The fifth. To allow that for longer ones too deposed 3 leaders of 60 at 150/200. |
| A replica's first long stall is not held against the leader. | The last, from 41. |

## What is left

Beside a majority whose stalls are over 120 ms, only a leader that is silent or keeps freezing is replaced. A distant one is kept.
