# A pulse in the archive

2027-01-09. It cures what can be cured of [C2](../../bugs/archive/C2-a-restore-beside-a-live-cluster.md) and [K7](../../bugs/archive/K7-a-replaced-cluster-goes-on.md).

**The problem.** A rescue and the old cluster learned of each other only by dialling. A restore from another network, or after all voters had been replaced, was not refused, and its cluster could purge the live log.
And the old cluster went on acknowledging appends, though it read the successor's record before every purge.

| option | why or why not |
| --- | --- |
| Take the anchors' copies as signs of life | They do not change while the log is idle, and have no addresses. |
| Date the pulse, and so spare the wait | A rescue whose clock is ahead would take a live cluster for dead. |
| Let the old cluster veto a record | The record has then already overtaken earlier seeds, and a standby could never take over. |
| Stop the old cluster at the record | A seed may never be used. |
| Hold a lease in the archive | An outage of the archive would stop the log, against promise 5. |
| **The leader rewrites one object, and a rescue watches it** | It needs no clock, and nothing waits for the archive. |

Only the last was built. The leader writes a random number and the members every 2 s. A rescue calls on those members too, and then waits 5 s. It is refused if the number changes in two such waits running, since
one beat may be on its way when a leader dies. The seed remembers the last number, so `found` waits only if there has been another. `--replace-running` is for a standby whose main region is cut off, and overrides only this sign.

Each replica lists the successions every 5 s, and stops if one that names its cluster has a pulse, which shows that it has had a leader. That is the rule that dialling has.
With security the pulse must be signed by a successor's key, or anyone who can write to the archive could stop the log. So a successor under a new authority is not believed.

The decisions are pure (`store.FindSuccessor`, `rescue.Watch`), but the host runs them, as it does the anchor's copy. The simulator does not.

**Tests.** `TestAClusterThatIsOutOfReachIsReplacedOnlyOnRequestAndThenStops`, which also forges a pulse, and `TestNoSeedIsMadeBesideAClusterOfWhichTheArchiveKnowsNoVoter`.

**Cost.** A rescue takes 5 s longer. Five replicas make about 130,000 more writes and listings a day, and a versioned bucket keeps 43,000 small versions a day until its lifecycle rule removes them.

**What is left.** A cluster that is paused, has no leader, or cannot write to the archive, and that does not answer either, is taken for dead. So, now and then, is one whose writes there take [10 s or more, or slow down suddenly](../../bugs/archive/b-rescue-3-a-slow-pulse.md). Appends that the old cluster takes after the seed was made, and until 7 s after the successor first leads, are only on its disks.

So [a restore replaces a cluster only on the operator's word](a-restore-is-a-rehearsal.md).
