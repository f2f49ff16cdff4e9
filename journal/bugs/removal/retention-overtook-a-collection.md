# Beside retention, an erasure did not end

**Current.** A pass that the operator's rule overtakes goes on from the oldest segment that is left, so it ends at the latest when the rule reaches its cut.

2027-01-10. Found by an independent test on real processes. The log kept 600 MiB and took 30 MiB/s, with syncs of 2 ms. One small entry was still only hidden after six turnovers, under `delete_old` and under
`archive_retain_mb`. The cleaner reported damaged or missing data.

**Cause.** The collector begins at the oldest segment and copied about half as fast as the load. Its view of the log was fixed at its start, so it kept asking for a segment that had been deleted.
Only a job during which the deletion happened was excused, so the next seven complained. The pass was then given up, and its successor had a later cut.

| option | verdict |
| --- | --- |
| Make the collector faster | It is wanted anyway, but some load will always be faster. |
| Hold retention back for a pass | The disks would fill, and entries would outlive their limit. |
| Begin again at once with the same cut | It throws away what was copied of the entries that stay. |
| **Raise the pass's floor before each job** | Chosen. The others were not built. |

The index already turns all that lies below the floor into gaps, as it does when a pass begins. So the collector only moves on, and drops its old base once the rule has passed that.
A compaction's floor rises too. By reading, a compaction had the same false complaint when a collection ended beneath it. It now begins again in silence.
A sampling that is overtaken no longer makes its replica give up cleaning.

**Tests.** `TestAnErasureEndsThoughRetentionOvertakesItsCollection` fails in all four of its cases without the fix. The finder's script now holds under both rules.
The simulator has the scenario `retention-overtakes-a-collection`. The two changes to compaction have no test of their own.

**A pass that is cut short again and again** has a later cut each time. So the state keeps the first cut that covers the pending erasures, and the rule collects them as it passes that.
A collection that carries out fewer erasures voids that cut, since it copies their bytes beyond it. `TestRetentionEndsAnErasureWhoseCollectionNeverDoes`, and the planted bug `expiry-ends-an-erasure-early`.

**Left.** A collector that is slower than the load copies entries which are about to expire, and its erasure takes up to one turnover.
