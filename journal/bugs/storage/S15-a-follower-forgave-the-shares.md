# S15: a follower that retains more forgave the shares

**How it showed.** The archive was down, and two disks were short. The third replica was within its own, larger `retain_mb`. When it came to lead, a user that had been refused got a new share.
One handover later that user had filled both disks, and everybody was refused. An independent review found it in [the fix of S6](../security/S6-quotas-add-up.md#disks-of-different-sizes).

**Cause.** Such a replica kept its counts only while a majority was short, which only a leader works out. As a follower it started them again at every frame.

**Fix** (`OthersHaveRoom`). In any role it keeps them while a replica in touch says that it is short.

**Test.** `TestAFollowerThatRetainsMoreCountsForWhenItLeads` fails without it.

**Cost.** While one disk is short, the others' counts only shrink to what their logs have grown by. That refuses nobody while a majority has room.

**Review.** A leader's pulse does not tell its room. An independent review showed that with the third replica down, the follower still forgave, and one user then filled the leader's disk.
Now it forgives only while it also knows of a majority that has room. `TestAFollowerThatRetainsMoreCountsBesideALeaderThatIsShort` failed before.
Without such a majority, as among replicas of e42393b, the counts only shrink to what the log has grown by. That too refuses nobody until the disks are short.

A second independent review found no way to have a user refused for good. A refusal needs a short disk that the majority depends on, whatever the counts are, and a sole voter is its own majority.
`TestNobodyStaysRefusedByAReplicaThatCouldNotForgive` covers followers of e42393b and a replica that is down, and fails if the counts do not shrink.
The room of a learner that is still catching up does not count: `TestALearnersRoomForgivesNoShare` fails without the fix. That of one which has been admitted, and has yet to get its vote, would. No test shows harm from that.
