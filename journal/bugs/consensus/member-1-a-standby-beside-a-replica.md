# member-1: a standby in a zone with one replica stopped nobody

2027-01-09. **Fixed.** An independent test of changes of members found it.

**How it showed.** Three voters were in one zone, and a standby relay in another. A planned move began, so the standby's zone got its first voter. All voters were then killed, and a cluster was made from the standby.
The old replicas came back, in reach of the new cluster, and acknowledged appends that it will never have. There was no archive.

| the change before the disaster | acknowledged by the old cluster |
| --- | --- |
| a voter was added in the standby's zone | 727 in 15 s, and none of the three stopped |
| one was replaced there | 41 to 43, in each of three runs. Only the leader stopped |
| either, in the old zone | 0 |

**Cause.** Replicas call on an absent relay only if it is a standby, which meant that its zone had no replica. One learner there was enough to end that.
After a removal the leader calls on every relay, for another reason, which is why a replacement lost less.

**Fix.** A relay is a standby unless most voters are known to be in its zone. In any other zone it can outlive the majority.

**Not chosen,** by reasoning alone. To keep the mark once it is set would miss a relay that starts during the move. To mark every relay would call on those of a cluster with one zone for nothing.

**Cost.** In a cluster that is spread over zones, each replica now calls on absent relays that it once saw at the top of the tree, at most 16 a second. No format changes.

**Test.** `TestAStandbyThatTakesOverDuringAPlannedMoveStopsTheOldReplicas`.
