# H27: a heavy writer never got its window back when the way became longer

2027-01-05

**How it showed.** An independent review of the fixes for [full links](H7-full-links.md) simulated one writer of 2,000 entries a second, of 1,000 bytes each. The leader failed, and an answer
from the next took 360 ms. Before those fixes the writer had caught up in 4 s. With them it saved 250 to 450 entries a second for 24 s, and 975 after a minute. So it broke promise 5 in a sound cluster.

**Cause.** The client's quickest answer now outlasted a move, and faded slowly. Three things followed.

- An answer from the old leader stood for the way to the new one.
- The fading stops where answers are only just tolerated. The window then has no room to grow, for good.
- A late success is timed from the try that took its place, so it can seem to have taken no time. That too was now remembered.

**Fix** (`caller/window.go`). With a backlog of 256 KiB, the quickest answer is no less than the quickest of the last 10 to 20 s under the present leader, late successes apart.
It is never raised above an answer that was timed with the least window, so the client's own queue is not taken for the way. Lighter writers are as before, and 750 ordinary seeds kept their traces.

| entries a second, of 2,000 offered | before the fixes for full links | with them | now |
| --- | --- | --- | --- |
| 4 s after a failover to a way of 360 ms, one seed | 2,000 | 250 | 1,995 |
| 4 s after every link has become 200 ms longer each way, one seed | 100 | 100 | 100 |
| 14 s after that | 1,820 | 95 | 95 |
| from 25 to 60 s after that, four seeds | 2,000 | 400 to 1,815 | 1,525 to 2,000 |

**Tests.** The scenario `heavy-writer-and-a-distant-leader` failed in all of 11 seeds without the fix, and passes in all. `TestAWayThatStaysLongGetsItsWholeWindowInTheEnd`,
`TestALateSuccessDoesNotMakeTheWaySeemShort` and `TestAClientsOwnQueueIsNotTakenForALongerWay` each fail without their part of it.

**Cost.** After an election in an overload, a heavy writer takes the queue for the way until it has had a quicker answer, as it did at `ae7ce19`. So it does if no answer is quick for 20 s.
The round `crowded` has not been played with this change.

## What is left

Under one leader, a longer way looks just like a standing queue, so the window stays at its least for 10 to 20 s. A cure would have the leader say how long its commits take when nothing is queued,
which changes the protocol. `TestAHeavyWriterKeepsUpWhenEveryLinkBecomesLong` is expected to fail.
