# W9: a lone static member was fenced, and a live one evicted

2027-01-05

**How it showed.** A static member restarted into a rebalance, the leader changed before the roster was saved, and the only
process with that instance ID got FENCED_INSTANCE_ID, which is fatal. Separately, a member that kept sending heartbeats was
evicted after 30 minutes of a rebalance, although it had asked for two hours.

**Cause.** The new coordinator had the old member ID, and took any other for a zombie. The time for a rebalance was capped at that
for a session.

**Fix.** Member IDs are ordered by their term and number. An ID later than the roster's gets UNKNOWN_MEMBER_ID, so the client
joins again, and only an earlier one is fenced. The number follows the clock, because the test showed that a second coordinator in
one term handed out the same IDs again. The cap is gone.

**Test.** `TestAStaticMemberIsFencedOnlyByALaterOne` and `TestARebalanceWaitsAsLongAsALiveMemberAskedFor` in internal/core/kafka/group.

**Cost.** Member IDs are a few bytes longer. A live member can hold up its own group for as long as it asked, as in Kafka.

**Review.** An independent review read the change and reran the first case, and found nothing.
