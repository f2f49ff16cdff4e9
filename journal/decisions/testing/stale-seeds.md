# Catching planted bugs after the seeds have gone stale

**Current.** The 56 planted bugs that were slowest to catch have scenarios, and for any other the recorded seed's plan is tried again under other luck before the search goes far.

2027-01-10

Any change to the core changes the luck of every run, so the seeds in `seeds.txt` go stale. A search from seed 1 for all 508 bugs came to about 18,800 seeds, as much as the rest of the check.
The 40 slowest were 71% of that.

## It is the plan that catches a bug, and seldom the luck

A seed draws a plan, and also decides what the plan leaves to chance. Plans are drawn from many named streams, so a change to the core, or a new kind of fault, leaves most of them as they were.
The recorded plans of the slow bugs were run under other luck. About two in three caught their bug again at least once in ten tries, and many did so every time, where a fresh seed did once in hundreds.

So when a recorded run no longer catches its bug, its plan takes turns with the seeds from 1, under up to 24 other lucks. `seeds.txt` then records the luck as a second number.
A catch still counts only if the same run passes without the bug.

## Scenarios

| option | result | |
| --- | --- | --- |
| Shrink the recorded plan with the ordinary shrinker | It keeps any edit that still fails once, so it trades a story for luck. `pulse-is-no-evidence` went from 10 catches in 10 to none in 40, and `client-is-no-witness` to one in 40. | rejected |
| Shrink, keeping only edits that catch the bug under several fresh seeds | Those two stayed at 11 in 12. But 50 s for each bug left dozens of settings in half of the plans, and it had nothing to work on for the 15 or so whose plans seldom catch them. | used as a draft |
| Write each by hand, from such a draft or from the trace of a catch | The 40 bugs are caught in 65 seeds and 10 core-seconds, by 37 scenarios. | chosen |

Most catch their bug in over half of their seeds. The least sure are `checkpoint-name-unsynced`, `proof-key-unloaded`, `no-cut-generation` and `stripe-overruns-read`, at one in four to one in ten.
Each scenario is also a test, which must pass under ten seeds with no bug planted. If one stops catching its bug, drawn plans join the search after 100 seeds, and the report says that it needs mending.

**What this gives up** is that the check no longer shows that drawn plans find those 40. `go run ./internal/sim/mutants -drawn NAME` still measures that.

## What the failed attempts taught

- Votes are judged against the disk only in a plan that sets `rehearse`, and a vote is the way to force a rehearsal at a chosen moment.
- A plan that rescues a majority just after its first election must turn strict recovery off, or the wait for unproven replicas is excused.
- A misdirected block passes for the right one only with `alike`, and only one at a time, since the repair of the first damage finds the rest.
- Two bugs needed `backlog-time` and little else of their plans' forty settings.
- One scenario that should have worked showed that [a check never fired](../../bugs/testing/check-quorum-was-never-checked.md).

## The first replay afterwards

All 520 bugs were replayed after a morning's changes to the core, with a limit of 40 seeds. Only 81 recorded runs had gone stale, and 42 of those were caught within six runs.
But 14 were not caught, although some had been recorded at seed 1. **A low recorded seed can be luck,** so the list of the slowest was incomplete. Those 14 and two more got scenarios,
and every recorded plan now gets at least three other lucks. The replay took 7,300 core-seconds on a crowded machine, of which those 14 were over 3,000.

Two of them would have survived any search. Since a record must be old by the log's uptime too, one wrong date expires nothing, which masks `fastest-clock-expires` and `slowest-clock-dates`.
They are now hunted with that defence off.

`found-row-already-in-memory` had a scenario that caught it in two seeds of 420. Of 24 random settings of that story, one catches it in a third of its seeds, and is now its scenario.
