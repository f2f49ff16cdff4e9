# H13: the group coordinator died in silence

2027-01-05

**How it showed.** After stalled readers had filled the allowance for replies, no offset could be committed whenever that replica
led, until it was restarted.

**Cause.** The hub ended the coordinator's session like any client's, and nothing opened another.

**Fix.** The coordinator has an internal session, which no user is charged for. If it ends all the same, waiting calls are refused
and a new coordinator loads the groups.

**Test.** `TestTheCoordinatorStartsAgainWhenItsSessionEnds` in internal/server/api/kafka.

**Cost.** None.

**Review.** An independent review raised the quotas, so that one user could make 34,000 groups again, and reran the case. Offsets could be committed.
