# H7: a leader that could not allocate its next segment passed for idle

2027-01-05

**How it showed.** Seed 2306 at `b1c619f`. The leader's disk hung with its log ending at a segment's boundary and all of it synced.
It refused writes as "too many writes are waiting", reported no lag, and was not replaced.

**Cause.** A leader seals writes only while the segment after the current one is allocated. Its answers to probes, which stand for
writes, did not wait for that. The operation that hung was the allocation, so no flush was outstanding to show the fault either.

**Fix.** A probe now waits for the next segment too (`leader.open`).

**Test.** The scenario `leader-without-a-next-segment`. It failed in 40 of 100 seeds before, and in none after.

**Cost.** None.
