# `clienttest.Start` returned before its replicas counted

2027-01-09

**Found by** the whole check. `TestTheLogOutlivesItsLeaders` stopped the first leader half a second after the founding, and the other two waited for it for good.

**Cause,** from that run's log. `Start` returned as soon as a replica led. A founder is unproven until a leader admits it, and unproven voters elect only if all are heard.

**Fix.** `Start` waits until every replica is proven. The cluster's rule is unchanged: a first leader that stops before it has admitted a majority must be started again.

**Test.** `TestEveryReplicaCountsOnceTheClusterHasStarted`. The window is milliseconds long, so it has not been seen to fail without the fix.
