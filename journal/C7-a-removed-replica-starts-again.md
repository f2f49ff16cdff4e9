# C7: a removed replica that starts again can help to fork the log

2027-01-09. **Open.** Found by reading the documents for advice that hides an unsafe default.

**How it showed.** The runbook says never to start one, and Kubernetes does so unasked.

**Cause,** from reading. A replica that was away at its removal still takes itself for a voter. With old disks of others it can make a majority of an earlier membership, out of reach of all who know better.

**To try.** No fix has been built. Record each removal in the archive, and have a replica look there before it counts.

**Test.** `TestOldMachinesOfAWholeEarlierMembershipForkTheLog`.
