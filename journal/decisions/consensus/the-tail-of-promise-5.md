# Where the time goes in the slowest resumptions

2027-01-04

## The problem

A million seeds missed promise 5 four times, for three different reasons. That is one failure in hours of one machine's
time. So the question was how to see the next such failure without running another million.

## A harder draw

Nearly all of the slowest runs had the same makings: a restarted replica in the majority, and outsiders well enough to
stand for election. Plans of only that kind broke promise 5 twice in 3,000 seeds, where `--rescues` had not in 6,000. Half
of its seeds are now drawn that way. The method was then to read the ten slowest runs, fix what they shared, and repeat.

## What was found

| cause | cost | change |
| --- | --- | --- |
| A voter charged a candidate a turn for coming back with a later term, even if the election in between was another's. | 0.8 s each time | The request says whether it stood. |
| Turns were ranked over everyone tried in 6.5 s, so a sound replica often waited as long as a broken one. | 0.4 s each time | Only the last two count. |
| A log that became the better one during a stall got a grace period from then. | 1.2 s | The period runs from when logs are first compared. |
| So did one that was first heard late, as when a slow disk delays a start. | 1.2 s each | It gets what is left of the shared period, and at least 0.6 s. |
| A leader that served by fits began the grace period again with each. | no limit | Only a loyal follower ends a stall. |
| A follower could act on neglected forwards only while it was otherwise loyal. | 1 s or more | It can whenever the leader is not late. |
| A restarted voter that excused its leader ignored the election, so the winner could not count it. | 0.9 s each time | It votes, if the leader is late. |
| A client ignored late answers that its ID was retired. | 1.7 s | It believes them. |
| A client with many dead addresses searched too slowly. | over 5 s | [See the client's search.](../clients/client-search.md#more-addresses-than-replicas) |

The fourth is a trade against safety. A holder of lost entries that has been silent for a whole grace period is already
unreachable as the exception to promise 1 defines it, and a healthy one needs about 0.5 s from its start to win. To give it
nothing would have bounded the wait outright, and was not done.

## Numbers

They are in virtual time. Each change to the core redraws the seeds' luck, so compare the counts and not the seeds.

| plans | code | resumptions | over 3 s | over 3.5 s | over 4 s | longest |
| --- | --- | ---: | ---: | ---: | ---: | --- |
| all of the harder kind | `52e571b` | 8,997 | 74 | 19 | 5 | two failures |
| the same | with the first and third changes | 26,995 | 122 | 13 | 3 | 4.3 s |
| the same | and the second | 26,995 | 114 | 7 | 1 | 4.3 s |
| `--rescues` | `9b8e15d` | 23,991 | 51 | 9 | 2 | 4.6 s |
| `--rescues` | `59f2001` | 35,992 | 79 | 10 | 2 | 4.2 s |
| `--rescues` | `2ac9ffb` | 18,000 | 25 | 3 | 0 | 3.7 s |

A wrong guess: `59f2001` let a neglected follower challenge alone even when the leader was late. Such a trial compares no
logs, so sound replicas held elections that they could not win, and the bad leader got a second term.

## What is left

The slowest runs now spend 2.4 s on the grace periods and up to 1.6 s on one wasted term. Most often a sound candidate
stands just before the grace ends, on the word of a Proven outsider with a slow link, and must then wait for that outsider.
A second wasted term would come close to 5 s. The next thing to try is a shorter grace period, which counts twice.
