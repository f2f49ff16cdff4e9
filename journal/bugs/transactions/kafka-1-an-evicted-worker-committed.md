# kafka-1: an evicted worker committed its transaction

**How it showed.** An independent test of the Kafka door let a librdkafka worker overrun `max.poll.interval.ms`. Another took over and committed all 20 bookings.
The first then committed too: 30 invoices, and the offset fell from 20 to 10. Apache Kafka 4.4 refuses it.

**Cause.** An evicted librdkafka member clears its ID and keeps its generation. The coordinator took any TxnOffsetCommit without an ID for an old client's,
and credited it to the partition's present holder.

**Fix.** The request is checked against the group if it has an ID, a generation or an instance (`speaksForMember`).
The report's fix was to check every request with an instance. That would refuse for good a consumer which has `group.instance.id` and assigns its own partitions,
so an instance alone counts only while the group has members. OffsetCommit already had the rule.

**Tests.** `TestStagedOffsetsAreCheckedAgainstTheGroupIfTheyNameAnyPartOfAMember` failed in three of its six cases before. The first case now gives 20 invoices.
The simulator missed it because its workers always sent their ID. They now clear it when evicted, and the bug is planted as `nameless-member-commits`.

**Cost.** None. A client from before Kafka 2.5 names nobody, and is still fenced only by its transactional ID, as in Kafka.

The same test's load, of five groups of transactional copiers under faults, had once given 4,576 doubles. After the fix that seed ran once, without the guard that its workers had been given:
52,513 records and 34 faults, with every copy exact. librdkafka's workers got `UNKNOWN_MEMBER_ID` three times.
A later run had 42,527 records and 33 faults, and was exact too. In it two of librdkafka's transactions failed with `NOT_COORDINATOR` as they sent their offsets, and were done again. That was not traced.
