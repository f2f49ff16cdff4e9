# seeds-170: a Kafka batch has no answer 5 s after an overload

2027-01-09. **One cause is fixed. The bug is still open.** Found by the simulator, at seed 170 with `--kafka`, with the fix for [seeds-4](../overload/seeds-4-an-overload-after-a-fault.md).

**Cause.** That plan's log answers "ok" to 6 to 14 writes a second, and sheds 200 to 400. Shedding goes on for about 3 s of the 5 s.
IDs idle out after 1.7 s there, so the log forgot two producers that were still trying. Their batches then failed for good as "unchecked".
The client waited for all that were in flight, renumbered the rest, and sent those, which failed too. Time ran out before the last had its answer.

**Fix.** After a leader sheds a write, no issued ID or producer in memory idles out for one idle time (`state.NoteShedding`).
Rows still go early when there are too many or their user is short of quota, so the tables stay bounded.
Shelved rows end as before: otherwise one overload a day would keep every ID until its user was short of quota.

**Cost.** A leader that sheds daily keeps idle rows in memory up to those limits. No format or message changes.
Of seeds 1 to 40, 4 plain runs and 9 with `--kafka` changed their hash. Each has an idle time under 3 s and a queue under 44 KB. All 80 pass.

**Seed 170 passes, which alone proves little,** since its run now differs from 2.5 s on. In the old run, the last two producers to be forgotten both idled out
within an idle time of shedding, so the rule covers them.

`kafka-batches-after-an-overload.plan` has the seed's settings and last fault, with syncs twice as slow. These counts are too small to prove a gain:

| that plan, seeds 1 to 150 | before the fix for seeds-4 | with it | with this fix too |
| --- | --- | --- | --- |
| no convergence | 4 | 4 | 2 |
| appends did not resume | 8 | 1 (seed 45, not traced) | 0 |

Before this fix, with or without that one, nothing failed in 60 seeds with the original syncs, or in 45 other seeds of seed 170's long plan.

**Still open.**

- Seeds 22 and 41 of that plan leave a batch without an answer. Shedding lasts until about 12.5 s in both. Neither has a refusal for a forgotten producer.
  Seed 41 has no "unchecked" answer at all. In seed 22 they all say that a used number's contents can no longer be checked. Neither is traced further.
- Only the leader that shed knows of it. Its successor expires the spared rows at once, as happens in seed 170's new run. Shedding by a proxy spares nothing.

**Tests.** `TestSheddingPutsOffIdleExpiryButKeepsTheBound` and `TestAProducerDoesNotIdleOutWhileWritesAreShed`. `TestKafkaBatchesAreAnsweredAfterAnOverload` stays marked, for seed 22.

**Wrong guesses.** That "unchecked" batches are retried: that answer is final. That every miss of the plan came from a forgotten producer.

**To try.** Spare rows for the first idle time of each term. Drop the queued writes of closed connections.
