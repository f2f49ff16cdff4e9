# C7: a removed replica that starts again can help to fork the log

2027-01-09. **Open.** Found by reading the documents for advice that hides an unsafe default.

**How it showed.** The runbook says never to start one, and Kubernetes does so unasked.

**Cause,** from reading. A replica that was away at its removal still takes itself for a voter. With old disks of others it can make a majority of an earlier membership, out of reach of all who know better.

**Why no fix was built.** The idea was to record each removal in the archive, and have a replica look there before it counts. This is an argument, and was not run.

1. Removed replicas with their true disks fork nothing. That is Raft's own case: each change is held by a majority of the next voters, which meets every majority of the last.
2. So some voter V that acknowledged the first change that the others missed must have forgotten it. Its anchor notices an old data disk, so V was restored whole, or emptied.
3. If no archive answers, the old voters have the same disks and messages as after a power cut on the day of the images, or after the loss of V's disk then. They must resume in those, so they do in this ([L13](L13-unwitnessed-rollback.md#under-strict-recovery)).
4. If one answers, a restored V already finds there a copy of its anchor that is beyond its image, and is lost (`TestArchiveGivesAwayTheRollbackOfAWholeMachine`). It then refuses any log that is shorter than that copy says.

So a record of removals would help only where V was emptied together with its anchor, or its copy had not passed the image. Every holder of that change among the old voters must be bad, and all of those voters running, out of reach of every later one.
The removed replica could not have signed the record, so whoever can write to the archive could stop a cluster's restart with one. That narrow case stays open.

**Test.** `TestOldMachinesOfAWholeEarlierMembershipForkTheLog`.
