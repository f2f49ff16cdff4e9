# A leader whose thread was full passed for a distant one

**Current.** A leader that carries the load is allowed two of its own turns in each round trip, which took a saturated thread from 49 needless elections in 40 runs to none.

2027-01-10.

**How it showed.** `TestTheScarceResourceSetsTheRate` failed beside [a change to the proofs](../recovery/S7a-witnesses-across-removals.md), and that change was undone. An independent review then found that it failed on 4 of 40 seeds
without the change. Counting elections showed more: with 100 µs of ordering for each append, **all 40 seeds** had one in the single measured second. The test passed if that fell near the second's end, and failed if two fell within it.

**Cause.** Printing each follower's observations showed one accusation, `distant`. The leader's turns took 35 ms. A peer status waits for the turn in progress, and the core dates its arrival by the next turn's start,
so the wait counted as travel. The usual round trip was 26 to 31 ms, against a limit of 25. Followers are idle, so the baseline stayed at 0. Each successor was as busy, and lasted 1.6 s.
The code said that load explains no round trip, because peer statuses have their own connection. They share the thread. With longer turns the rules on stalls and on a lagging disk accuse it in the same way.

**Wrong guess.** That probes waited behind the writes, so that answering them first would help. Their delay was already put down to load in every observation.

| option | result |
| --- | --- |
| Go by the least round trip under load | Not built. When every turn is long the least is long too, and a throttled leader would never be found out. |
| Excuse every long step of a loaded leader | Not built. A leader that has lost its processor and keeps half of the throughput would stay while its backlog grew. |
| Infer work from the steps of the core's clock | Not built. The core cannot tell a long turn from a short one and a rest. |
| Let the driver time each turn, and weigh turns by their work | Chosen. |

**Fix** (`raft/health/turns.go`). The leader keeps the length of its last 32 turns that sealed or committed anything, and their bytes. It reports the length that a third of the work reached.
A throttled leader does most of its work in short turns between the stalls, so it reports a short one. Followers allow two such turns, and only while the leader replicates at least half of the recent peak.
Silence and unanswered probes are judged as before, so a leader that cannot commit is replaced as soon as it was.

**Numbers,** on the modelled rack, with 500 appends in flight.

| ordering, µs an append | runs | elections before | after | appends a second before | after |
| ---: | --- | ---: | ---: | ---: | ---: |
| 100 | 40 of 1 s | 49 | 0 | 8,569 | 8,783 |
| 100 | 10 of 6 s | 31 | 0 | 8,509 | 8,666 |
| 200 | 10 of 6 s | 33 | 0 | 4,501 | 4,660 |
| 400 | 10 of 6 s | 54 | 0 | 2,170 | 2,428 |
| 1,000 | 10 of 6 s | 58 | 59 | 814 | 796 |

The runs of 6 s before the fix had the change to the proofs. With both changes the 40 short runs also have no election. Scarce disks, links and network stacks had none before or after.

| the leader alone keeps this much of its processor | seconds until it is replaced, before | after |
| --- | --- | --- |
| 25%, at 1 to 50 µs | 1.1 to 1.4 | 1.3 to 1.4 |
| 25%, at 100 µs | 0.9 to 1.3 | 1.3 to 1.4 |
| 50%, at 100 µs | 1.0 to 1.1 | 1.5 to 2.2 |
| 50%, at 50 µs | 1.5 to 2.9 | 1.8 to 3.9 |
| 50%, at 1 and 20 µs | 9 of 10 not within 5.5 | none within 5.5 |

**Cost.** One reading of the clock and a store of 3 ns in each turn, a sort of 1.2 µs every 80 ms, and one field in a peer status. A leader at half speed under a saturating load lasts up to a second longer, since before it was about to be deposed anyway.

**Tests.** `TestALoadThatFillsTheLeadersThreadDeposesNobody` fails without it. `TestALeaderThatIsStarvedUnderSuchALoadIsStillReplaced` and `health/turns_test.go` guard the other side.

**What is left.** At 1,000 µs an append a turn takes about 350 ms, two of which exceed a follower's patience, and leaders are still deposed. That case was not traced. No real machine was saturated in this way.
