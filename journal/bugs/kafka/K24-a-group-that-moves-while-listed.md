# K24: ListGroups can miss or repeat a group that is moving

2027-01-09. **Open,** as in Kafka. Found by reading [the journal](../../decisions/kafka/group-coordinators.md).

**Cause.** A client asks each broker once, in any order, and adds up the answers. Nothing in the requests ties them together.

**No rule lists it exactly once.** At rest before a move only A may list the group, and at rest after it only B, since A may be gone. So B begins at some moment, and A ends at some moment.
A client that asks B before the first and A after the second misses it. One that asks them in the other order gets it twice. An error during the move does not help, since neither request need fall within it.

| option, judged on paper | verdict |
| --- | --- |
| A goes on listing it for some seconds. | A rare miss becomes a certain repeat, for clients that only join the lists. |
| The leader lists all groups. | An election has the same fault, and the leader does not know the states of others' groups. |

**Test.** `TestAGroupThatMovesBetweenTwoAnswersIsListedOnce`.
