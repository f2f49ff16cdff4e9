# An independent test of teams

2027-01-10

## Found

The collapse on capped links had [two causes](../decisions/reads/teams.md#the-collapse-on-capped-links), both fixed. `TestRelaysThatReturnLateHoldUpNeitherOthersNorAppends` fails without the fix.
The two earlier tests of teams had also begun to fail, once other changes had shifted their timing. They pass again, unchanged. Their links are nearly full, so they have little margin.

## Tried on real processes, with no fault found

- A roll of 3 replicas, 7 relays and 2 edges from 0.2.0 under an audited load, and then finalizing. In the same run: a relay at the top frozen, a member killed, entries of 1 MB,
  and a burst of 24 of them. All ten copies passed the audit, and no append was refused or unknown.
- An erasure after that. Its text was in a file on each of the ten disks before, and in none after.
- TLS with logins, 3 relays in a team and 3 edges, with a relay and an edge frozen in turn. The audit passed. Through an edge, a user could append where allowed, was refused elsewhere,
  and was refused once removed.
- Capped links with a tenth frozen.

The first three ran on a version that still had the feedback which was later dropped.

## Not tried

Crawling relays on real processes, which ran only in the model. Single entries over 1 MB. Zones. Kafka's clients. More than 60 relays.

## The changed tests

| test | verdict |
| --- | --- |
| `TestNoNodesCostsGrowWithTheCluster` | Ten places is the design, but the one bound also let a replica have ten children. Its bound of four is back. |
| `TestEdgesTakeInTheLogOnce…` | It left out all that edges send their peers. That is bounded again. |
| the frozen tenth, without its victims | Right, since a frozen relay must lag. But no test had them return under load, and two seconds was too short to show the collapse. The new test does both. |
| the warm-up of 8 s for writes through edges | Right. Writers ask for news every 5 s, and nothing promises sooner. |
| the scenario `team` | Its two corrections were of steps that could never have passed, and hide no fault. |
