# One figure for how far a restore reaches

2027-01-09.

**The problem.** The lag measured uploads, and operators read it as what a restore would lose. [operator-1](../../bugs/archive/operator-1-a-restore-ended-at-a-lost-segment.md), [operator-2](../../bugs/archive/operator-2-quiet-changes-were-never-archived.md) and
[adopter-5](../../bugs/operating/adopter-5-no-lag-without-a-leader.md) are three ways in which those differed.

| option | verdict |
| --- | --- |
| The leader runs a real restore now and then | Exact, but it reads a state and 16 segments or more, about a gigabyte, and holds a second state in memory. Not built. |
| The log records from which segment each archived state reads | Exact for a new leader too, but it changes a command and the snapshot. Not built. |
| **The restore's rule, applied to what the log records** | A restore reads from a state's first unarchived segment, and ends at the first that is damaged or given up. Deletions already waited for such a start. |

**Chosen** (`upkeep/reach.go`). The reach is the first known hole from the latest restore point on, or else the end of the uploads. The lag is the age of the first change from there on.
While a hole is in the way the leader has a state uploaded and its segment sealed at once, and deletes nothing. A latest state that is found damaged voids the restore point.

The lag now also goes by a frame's date, where that makes it longer, so a replica that replays its tail does not take it for new. A wrong clock can thus overstate the lag, and seal early.
For changes that came in a checkpoint it is called unknown. Milestones cannot date those: a log without retention gets one an hour.

**Costs.** A new leader knows no restore point. If the log has any hole that is not deleted, each election costs one state and one short segment, and until those are up the lag is overstated.

**Limit.** Damage counts once the scrubber or a reader has met it.
