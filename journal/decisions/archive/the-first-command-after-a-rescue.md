# A rescued cluster's first frame ends what the lost history began

**The problem.** A rescue has to end transactions and make counts leap ([operator-3](../../bugs/transactions/operator-3-half-a-transaction-after-a-restore.md), [kinds-2](../../bugs/archive/kinds-2-numbers-came-back-after-a-restore.md)).
Both reports proposed to do that in `Succeed`, which makes the seed. The options were weighed by argument, and only the last was built.

| where | verdict |
| --- | --- |
| In `Succeed` | A later restore replays that wherever the log passes from one cluster to the next. A log that an earlier release rescued may go on to commit an open transaction, and would then not replay. And `UndoSeed` cannot take back an abort. |
| A chore of the planner | It would need a flag in the seed, and no write could be decided until it was applied. |
| **A command in the first frame** | Chosen. A leader whose log ends in another cluster's frame adds `Rescued` to the frame that opens its term. Its planner is made only once that is applied. Old logs lack the command, and replay as they did. |

It covers `restore`, `force-restart` and a cluster made from a standby alike, since none of them is involved. It visits every transactional ID and group once, in the order of their names.
