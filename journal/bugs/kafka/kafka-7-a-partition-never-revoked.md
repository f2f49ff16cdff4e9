# kafka-7: with KIP-848 a partition had no consumer for five minutes

**How it showed.** In an independent test of the Kafka door, a partition was given to a slow librdkafka member and taken back before that had begun on it.
Nobody read it for 300 s, and then the healthy member was evicted.

**Cause.** The coordinator began a revocation in answer to the very heartbeat which said that the member did not own the partition, and then waited for a later report.
librdkafka reports only changes.

**Fix.** That heartbeat's report ends the revocation, as in Kafka. The member's epoch rises, so a commit under its old one is refused.

Not chosen: to remember each member's last report, and believe it when a heartbeat has none. That report may be from before the member was given the partition.

**Tests.** `TestAPartitionThatItsMemberNeverTookIsPassedOnAtOnce`. In the first case the partition is now read after 0.4 s.
The models missed it because their members take a partition at once, and report at every heartbeat.

**Cost.** A member that begins on the partition between sending that heartbeat and reading its answer shares it for that moment, as it would in Kafka.
