# The audit trail and listeners, under an independent test

On real processes, on a crowded 32-vCPU VM.

## Found

| fault | fix | test |
| --- | --- | --- |
| A reader of the whole log could not tell an event's index from a lost entry. `tideline bench` failed its audit for that. | [Below](#gaps-in-the-indexes). | `TestAReaderOfTheWholeLogCanAccountForEveryIndex`, `TestABenchmarksAuditAllowsForEvents`, the planted bug `trail-indexes-untold` |
| After a trim of the trail and a collection, a read of the whole log from an index failed as gone, at entries that it would never have been sent. Before the collection it passed. | Such a loss stops no read, as compaction's does not. Nothing stored changed. | `TestATrimOfTheTrailStopsNoReaderOfTheWholeLog` |
| A file of authorities whose last certificate was cut short was taken, at a reload too, and all that authority's clients were shut out. The cluster's own file had the same parser. | It is refused, so the last good one stays. | `TestTheClientsAuthorityIsReloadedUnlessItIsWrong` |
| A listener's Kafka port had no watchdog. | Each port has one, with fallbacks on its own listener. | `TestAFrozenReplicasListenersHaveWatchdogsToo` |
| About 1 in 60 Kafka seeds "lacked the events" of an abort. On later commits the reported seeds passed, but only because they had shifted. | The ledger took a report of failed logins, behind any step of a transaction, for the start of that step's events. With only that changed, 5335861561, 5335861761 and 887505927417 pass at b2d66cfe. | the sweeps |
| `TestEachLanguageOutlastsItsToken` failed once. That run's output was not kept, so the cause is inferred. | The test gave an expired token to a job that was about to begin its next read. | itself |

## Gaps in the indexes

An index should hold its entry or be reported as removed. An event's did neither. Programs for the earlier releases are of two kinds: some account for every index, and some take any report of a removal for an alarm.

| option | those that account | those that take alarm |
| --- | --- | --- |
| Say nothing. | cannot | go on |
| Report events to every reader. | go on | stop, in every cluster with users |
| Send blank entries. | go on, but meet entries that nobody sent | the same |
| **Report them to a reader that asked to hear of removals.** | go on, if they allow for removals | go on |
| Give events no index. | go on | go on |

The last is the only one that breaks nobody. It needs a second kind of index and of read, for one stream, and was not built. So a program that demands dense indexes and allows for no removal still breaks, and the changelog says so.
The report uses compaction's cause, which every release's client passes over, so there is no new format.

By the code, jobs and cursors need nothing, since an idle job moves its cursor to its read's position within 5 s. `/v1/hash` and `verify` leave the trail out on every replica alike, so they do not compare it. Kafka's `_all` has gaps, as a compacted topic does.

## Tried, with no fault

- Six admins made, changed, trimmed and deleted topics and users by all three doors, through six kills and two pauses of leaders. All 593 confirmed changes had exactly one event, and 2 more had an unknown outcome.
- 6,069 failed logins, denials and bad requests in 12 s made 75 events of 17 KB in all, and under 100 lines of log. None had a password, a stranger's name or a key that was to be erased.
- Backward reads and `last`, with and without a prefix, show no event, and are denied if they name the trail. A key's lookup is made of the same reads.
- A relay and an edge take a trim with one event, deny the trail to others than admins, and report that.
- On five full disks a member was added and removed, a user added and a stream trimmed, each with one event. A removal that was not made had none.
- Nine bad configs were each refused at the start, by name. A client's own certificate is taken as an authority.

## The secure rounds of the promises

Eight of the 17 ran, at a tenth of the load, while 150 to 400 threads waited for 32 cores. Six held. `access` on seed 118679 broke P13 by a mistake of the judge's: an event was the first to reach a waiting read's time, and the judge demanded the three earlier entries behind it.
`consumers` on that seed broke P5: appends took up to 8 s to resume after a power cut of every node, and the recorder itself had stalled just before. That is not traced, and was not run again.

## Not tried

A rolling upgrade with a user's stream of the trail's name, a trim of the trail in the simulator, striped reads across events on real processes, and the chart.
