# seeds-170: a Kafka batch has no answer 5 s after an overload

2027-01-09. **Open. No fix was tried.** Found by the simulator, at seed 170 with `--kafka`, with the fix for [seeds-4](seeds-4-an-overload-after-a-fault.md).

**Cause.** That plan's log answers "ok" to 6 to 14 writes a second, and sheds 200 to 400. Shedding goes on for about 3 s of the 5 s.
IDs idle out after 1.7 s there, so the log forgets two producers that are still trying. Their batches then fail for good as "unchecked".
The client waits for all that are in flight, renumbers the rest, and sends those, which fail too. Time runs out before the last has its answer.

**It is older than that fix.** `kafka-batches-after-an-overload.plan` has the seed's settings and last fault, with syncs twice as slow.

| | without the fix | with it |
| --- | --- | --- |
| that plan, seeds 1 to 150: no convergence | 4 | 4 |
| the same: appends did not resume | 8 | 1 |
| with the original syncs, 60 seeds: any failure | 0 | 0 |
| seed 170's long plan, 45 other seeds: any failure | 0 | 0 |

Of the first row, three runs without the fix and one with it were replayed. Each ended with a Kafka batch that had no answer. Their traces were not read.
The one miss of the second row, seed 45, is not traced.

**Test.** `TestKafkaBatchesAreAnsweredAfterAnOverload`, marked.

**Wrong guess.** That "unchecked" batches are retried. That answer is final.

**To try.** Count a shed write as a use of its ID, or expire no ID while the leader sheds. Drop the queued writes of closed connections.
