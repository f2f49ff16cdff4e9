# H49: a flapping leader has the best log, and waits its turn

2027-01-05. **Open,** and [rarer](../../decisions/consensus/wasted-elections.md).

**How it showed.** `tideline sim --kafka --seed 500308`, at `742bf90`. An append waited over 3 s, just after appends had resumed. Nothing is lost, and the cluster goes on by itself.

**Cause.** Of three replicas one has just restarted, and the leader's links to both others flap every 41 ms. It still saves a little, so it is deposed only 1.5 s after the fault began, with frames that nobody else has.
The other two cannot elect without it until their wait for a better log ends, since one is unproven. They also refuse its pre-votes, since it has just failed as leader (`raft/turns.go`).
It wins after 1.9 s, takes 0.5 s to deliver its log, and hands over. The limit fell during that handover.

**It is not new.** The test's plan fails 6 of 150 seeds at `742bf90`, and 9 of 150 at `e42393b`. In all 300 runs appends first resumed within 3.9 s.

**No fix was tried.** The delay is what keeps such a replica from [winning again and again](../overload/H7-a-slow-leader-wins-again.md), and a shorter one would change every election after a deposal.

**Test.** `TestAppendsStaySteadyThoughAFlappingLeaderHasTheBestLog`, which is expected to fail.
