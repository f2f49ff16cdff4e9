# H27: a heavy writer never got its window back when the way became longer

2027-01-05

**How it showed.** An independent review of the fixes for [full links](../overload/H7-full-links.md) simulated one writer of 2,000 entries a second, of 1,000 bytes each. The leader failed, and an answer
from the next took 360 ms. Before those fixes the writer had caught up in 4 s. With them it saved 250 to 450 entries a second for 24 s, and 975 after a minute. So it broke promise 5 in a sound cluster.

**Cause.** The client's quickest answer now outlasted a move, and faded slowly. Three things followed.

- An answer from the old leader stood for the way to the new one.
- The fading stops where answers are only just tolerated. The window then has no room to grow, for good.
- A late success is timed from the try that took its place, so it can seem to have taken no time. That too was now remembered.

**Fix** (`caller/window.go`). With a backlog of 256 KiB, the quickest answer is no less than the quickest of the last 10 to 20 s under the present leader, late successes apart.
It is never raised above an answer that was timed with the least window, so the client's own queue is not taken for the way. Lighter writers are as before, and 750 ordinary seeds kept their traces.

| entries a second, of 2,000 offered | before the fixes for full links | with them | with this fix |
| --- | --- | --- | --- |
| 4 s after a failover to a way of 360 ms, one seed | 2,000 | 250 | 1,995 |
| 4 s after every link has become 200 ms longer each way, one seed | 100 | 100 | 100 |
| 14 s after that | 1,820 | 95 | 95 |
| from 25 to 60 s after that, four seeds | 2,000 | 400 to 1,815 | 1,525 to 2,000 |

**Tests.** The scenario `heavy-writer-and-a-distant-leader` failed in all of 11 seeds without the fix, and passes in all. `TestAWayThatStaysLongGetsItsWholeWindowInTheEnd`,
`TestALateSuccessDoesNotMakeTheWaySeemShort` and `TestAClientsOwnQueueIsNotTakenForALongerWay` each fail without their part of it.

**Cost.** After an election in an overload, a heavy writer takes the queue for the way until it has had a quicker answer, as it did at `ae7ce19`. So it does if no answer is quick for 20 s.
The round `crowded` was not played with this change alone.

**Review.** An independent review read the fix and found no new fault in it. It helps only a writer with 256 KiB unanswered, so one whose buffer is smaller still has only the slow fading.
What it left was worse than before the fixes for full links, so the review added what follows.

## Under the same leader

The window stayed at its least for 10 to 20 s. But the queues of full links come and go, and a client's own shrinks with its window. Distance does neither.

**Fix** (`caller/longer_way.go`). A delay that has stepped up is taken for the way once it has stayed within 50 ms for three round trips, and the window has fallen to a quarter or to its least.
If only the time at the leader has grown, that must last 6.7 s. It is not done again for 20 s, unless the delay then stays the same for three more round trips. So writers that share a steady queue cannot keep adding to it.

| when the backlog of a writer of 500 KB a second peaked, and at what size (one seed) | with the fading of `ae7ce19` | before | now |
| --- | --- | --- | --- |
| every replica is 100 ms further away | still growing after 30 s | 20 s, 7.8 MB | 3 s, 0.9 MB |
| the client is 200 ms further away | 24 s, 10.9 MB | 19 s, 8.6 MB | 3 s, 1.2 MB |
| every follower is 200 ms further away | 8 s, 2.8 MB | 20 s, 7.3 MB | 8 s, 3.2 MB |

**Tests.** `TestAHeavyWriterKeepsUpWhenEveryLinkBecomesLong` was expected to fail. It must now pass, with the same plan and one more, and fails in both without the fix. So does `TestASteadyDelayIsSoonTakenForALongerWay`.
`TestAQueueThatComesAndGoesIsNotTakenForALongerWay`, `TestAClientsOwnSteadyQueueIsNotTakenForALongerWay`, `TestASharedQueueIsNotTakenForALongerWayTwice` and `TestAStandingQueueIsNotTakenForALongerWay` each fail without one of the guards.

**Cost.** Heavy writers can take a steady shared queue for the way sooner, and add 200 ms to it. With 30 simulated writers on throttled replicas, four runs ended exactly as before.
With the writers' own links throttled, two runs saved within 1% of what they did. The round `crowded` has since been played once with both changes, in [the audit](../../reviews/audit-passes.md#the-pass-on-ad79748) of `ad79748`, and held.

**Review.** An independent review read this fix too, and found no fault. It changes only the size of the window, so no outcome can be wrong. Two slow answers on either side of an idle spell can pass for a steady run,
but the next quick answer undoes that. `TestASteadyDelayIsSoonTakenForALongerWay` fails without the fix.

## What was left

Both were [fixed on 2027-01-08](../../decisions/writes/queueing-delay.md).

When only the followers become distant, the answers are just those of a leader with a steady queue, so the window stays at its least for about 7 s, as it did at `ae7ce19`.
A longer way whose delay varies by over 50 ms still takes 10 to 20 s. A cure would have the leader say how long its commits take when nothing is queued,
which changes the protocol. `TestAHeavyWriterKeepsUpWhenEveryFollowerBecomesDistant` is expected to fail. So is `TestALongerWayWhoseDelayVariesIsSoonNoticed`.
