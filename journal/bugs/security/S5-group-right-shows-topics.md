# S5: a group's right showed topics that the user may not see

2027-01-05

**How it showed.** A user with only a group's right could list its topics, offsets and notes, and delete the offsets.

**Cause.** The session censored topics and groups in a catalog, but not what is inside a group. The coordinator knows nothing of
rights.

**Fix.** The session takes out rosters, and the bookmarks of hidden topics, at every door. OffsetFetch and OffsetDelete answer
TOPIC_AUTHORIZATION_FAILED for a hidden topic that they name. DescribeGroups leaves out the subscription and assignment of a
member that has one. What cannot be hidden: whoever joins a group may be chosen to assign its work, and the protocol then sends it
the names in every member's subscription.

**Test.** `TestAGroupsRightShowsNothingOfOtherTopics` in test/security.

**Cost.** One flag more for each group in a catalog, in protocol 6.

**Review.** An independent review read each group request's path, and found no other that shows a hidden topic. Deleting a whole group still
deletes its offsets in such topics, as in Kafka.
