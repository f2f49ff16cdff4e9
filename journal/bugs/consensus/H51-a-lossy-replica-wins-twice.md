# H51: a lossy replica with the best log wins twice

2027-01-05. Since [fixed](../../decisions/consensus/wasted-elections.md).

**How it showed.** `tideline sim --rescues --seed 502236`, at `742bf90`. Appends did not resume within 5 s. Nothing is lost.

**Cause,** as far as it was traced. Of three replicas two restart, and the third, which has the best log, loses 44% of its packets. It loses one election and wins the next, after 2.4 s.
It admits one of the two, takes new frames, and is deposed after 0.7 s. The other is still unproven, so the two cannot elect at once, and the lossy one again has the best log.
It wins again after 4.2 s, and is challenged after 4.9 s. [The budget](../../../docs/leadership.md#the-longest-pause) allows for one term of an outsider, and not for two, as in [H31](H31-two-outsiders-and-a-gateway.md).

It is rare. The shrunken plan passes 300 other seeds, with a longest pause of 4.0 s, and of 3.9 s at `e42393b`.

**No fix was tried.** To hold that replica back for longer would lengthen the pause whenever its log is needed, as in [H49](H49-a-flapping-leader-with-the-best-log.md).

**Test.** `TestAppendsResumeThoughALossyReplicaWinsTwice`, which is expected to fail.
