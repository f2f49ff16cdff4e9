# H7: relays gave up every write while the leader's queue was long

2027-01-05

**How it showed.** Seed 2324 at `9c7a3b0`. The leader was overloaded, and writes waited there for 1.2 s. A new client's one append
went from relay to relay for 5 s, and each answered "the leader has not answered" after 0.6 s.

**Cause.** A proxy lengthens its timeout when a result comes late. But a relay leaves its upstream at the first timeout, and then
ignored that upstream's results and began its measurements afresh. So it never learned, and each retry joined the same queue.

**Fix.** A proxy allows for the time that the latest decided write spent at the leader, whichever route the result came by.
That time is forgotten after 2.4 s, or with a new leader. The longest timeout is the same as before.

**Test.** `TestTheLeadersQueueIsAllowedForByEveryRoute` in internal/core/write/proxy. The seed is kept as the scenario
`relays-behind-a-long-queue`, which shows the wait in the front line (below), and not this cause.

**What is left.** With a third more writers and syncs of 9 ms, that plan missed promise 5 in 2 of 600 seeds before, and in 1 after.
The longest of the other resumptions fell from 4.8 s to 3.8 s. Small writes are served first come, first served, so a new client
waits behind the others' backlog twice: for its ID, and for its append. Closing the front line when its oldest write had waited
100 ms was tried. It cut the median from 1.5 s to 1.2 s, but 1 seed in 600 still failed, so it was not kept.

Backlogs are now [moved out of the front line](H7-what-is-left.md). That took the scenario from 3 failures in 40 seeds to none, and its longest resumption from 3.9 s to 2.0 s.

**Cost.** After a slow write, one that is lost is given up as much later, by 1.8 s at most.
