# t-ops-4: offsets that 0.1.0 only hid come back with an append

**Current.** Each new leader goes through the groups once, and logs the drop of any offset in a partition that was deleted. Until then nothing may bring back a partition that 0.1.0 deleted.

2027-01-09. Found by an independent test of the upgrade, at 4e4c1647.

**How it shows.** Under 0.1.0 a group commits 10, and its topic is deleted at 20. After the upgrade an append brings the topic back, and the group has 10 again: 9 of 10 runs, and none of 5 if
this release did the deleting. That lies before the topic's start, so a consumer goes by its reset rule, and one that has none should fail. Seen once, too, after growing a topic that 0.1.0 had made again with fewer partitions.

**Cause.** That release only hid such offsets. [This one](kafka-4-a-deleted-topics-offsets-came-back.md) drops them when a topic is created, but an append or a growth is no creation.

**No fix was tried.** Old commands must replay as they did, or replicas that were upgraded from different checkpoints would differ. So the leader would have to log the drop, ahead of such an append or growth.

**Test.** `TestAnAppendBringsBackNoOffsetOfAStreamThatAnEarlierReleaseDeleted`.

## 2027-01-10: fixed by a pass over the groups

| option (the others by reasoning) | why or why not |
| --- | --- |
| Log the drop ahead of the append that brings the stream back | Exact, but it adds a check and a second command to the path of every append. |
| Hide offsets below the stream's start | It would hide a group's honest offset in a trimmed topic. |
| Go through the deleted streams | There can be millions, in files. |
| **Go through the groups, 64 in each round of chores** | It needs no new command, and reaches offsets on the shelf by loading their group. |

No marker says that the pass was done, so each leader repeats it. That reads each shelved group once for each election, and was not timed.

**Left.** An append that comes after the upgrade and before the pass has reached a group still brings that group's offset back. The pass begins with the leader's first chores, and takes a round for each 64 groups, or for each group on the shelf. What has already come back cannot be told from a new offset.

## 2027-01-10: the gap before the pass

Such an append or growth is now put off as busy until the pass is over. Every later deletion gives its topic a birth, so only those of 0.1.0 wait, and other topics do not after an election.
Once the pass is over an append pays one comparison. Both tests now try the write before the pass too.
