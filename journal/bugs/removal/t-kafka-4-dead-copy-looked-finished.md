# A dead copy passed the guide's checks (t-kafka-4)

**Found** at 59dc9c7f by an independent test of the Kafka door. One record of 1.5 MB killed MirrorMaker's task, and another topic lacked 10,000 of 20,000 records.

**Cause.** The guide waited for offsets to stand still, as a dead copy's do.

**Fix.** Tideline cannot hold that record, so no setting helps. Step 2 now reads MirrorMaker's saved places, puts a group there in Kafka, and demands that it reach every end without finding a record.

Not chosen:

- Comparing those places with Kafka's ends. They differ for ever if a partition ends in a transaction's marker or aborted records.
- A last marker in each partition. Applications would read it.
- Comparing all contents. The producers are stopped for as long as that takes.
- Trusting a consumer that times out. An unreachable Kafka would pass.

**What failed.** The first script also took in MirrorCheckpointConnector's places, which share the topic and are always 0. It also demanded equal lists, and so never passed once a topic had been left out.

**Test.** `TestEcosystemTheGuideNoticesADeadCopy`. The guide's older test now runs the two checks in place of counting lines of offsets. Under load Apache Kafka answered its first group with NOT_COORDINATOR, so the tests wait for its coordinator.

**Cost.** Each try takes at least 25 seconds, with the producers stopped, and leaves the group `__copied` in Kafka. Heartbeats are off, since their saved places would keep the first consumer from ending.
