# Five failing seeds: seeds-1, seeds-2, seeds-3

2027-01-09. **Open.** The simulator found them, in 20,800 fresh seeds at 59dc9c7f. Changes reshuffle seeds, so one that passes now shows no cure.

| ID | `tideline sim` | at 59dc9c7f | at 500f9d36 |
| --- | --- | --- | --- |
| seeds-1 | `--mistakes --seed 731011743` | fails after a revert with memory | fails: a read from a time is given a range that the log does not bear out |
| seeds-1 | `--mistakes --seed 731002169`, and `731014930` | likewise | pass |
| seeds-2 | `--kafka --seed 731018656` | retention never deletes a segment | passes |
| seeds-3 | `--rescues --seed 731019937` | a needless election | the same |

**Cause.** None is traced. The first three may be kin of [L22a](L13-unwitnessed-rollback.md) and [W46](W46-a-revert-replays-a-request.md).

**Tests.** `TestAReadFromATimeIsRightAfterARevert` and `TestASoundMajorityKeepsItsLeaderAfterARescue` run the shrunken plans of the two that still fail. The other three have none.
