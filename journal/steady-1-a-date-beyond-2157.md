# steady-1: a date beyond 2157 crashes a node once it is put right

2027-01-09. Open. Found by an independent test of clocks under load, on real processes. 59dc9c7f has it too.

**How it shows.** A follower's wall clock reads 2312 for a second. When it is put right, the node panics with "the steady clock does not go back": 2 of 2 runs, and once under load. With 2122 it runs on.

**Cause,** from reading. `loop.now` in server/host takes both clocks from `time.Now`. Go keeps a monotonic reading only for dates up to 2157, so beyond that the steady clock follows the wall clock.

**Proposed fix,** untried. Take the steady time from `time.Since(l.began)`, which reads only the monotonic clock. A node that starts at such a date needs more.

**Test.** None yet. It was staged by changing the process's vDSO.
