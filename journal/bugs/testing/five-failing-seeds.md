# Five failing seeds: seeds-1, seeds-2, seeds-3

2027-01-09. **seeds-2 is open.** The simulator found them, in 20,800 fresh seeds at 59dc9c7f. Changes reshuffle seeds, so one that passes now shows no cure.

| ID | `tideline sim` | at 59dc9c7f | at 500f9d36 |
| --- | --- | --- | --- |
| seeds-1 | `--mistakes --seed 731011743` | fails after a revert with memory | fails: a read from a time is given a range that the log does not bear out |
| seeds-1 | `--mistakes --seed 731002169`, and `731014930` | likewise | pass |
| seeds-2 | `--kafka --seed 731018656` | retention never deletes a segment | passes |
| seeds-3 | `--rescues --seed 731019937` | a needless election | the same |

## seeds-1: a restarted follower confirmed a reverted leader's stale reads

The read from a time was only the first to be checked. A linearizable request for the end, in the same round, was stale too.

**Cause.** The leader committed a frame half a millisecond after its snapshot, told a client, and was reverted. A follower's answer to a heartbeat says how far it has acknowledged, and confirms reads only once the leader has committed that.
But this follower's process had restarted. It counted as an heir, held the frame, and said that it had acknowledged nothing.

**Fix** (`mayHaveAcked`). A follower whose log ends in the leader's term states all that it has on disk. That bounds what any of its runs can have acknowledged.

**Wrong guess.** That it was only [the limit](../recovery/L13-unwitnessed-rollback.md), and that the checker's excuse should cover heirs. The checker is unchanged. It will still fail a run in which an heir that never had the frame confirms such a read, though that is the limit.

**Tests.** `TestARestartedFollowerConfirmsNoStaleReadOfARevertedLeader`, and the plan in `TestAReadFromATimeIsRightAfterARevert`. The two seeds that pass were not traced.

**Cost.** Reads that need a follower which has just restarted wait for its first acknowledgement.

## seeds-3: one late envelope deposed a leader

**Cause.** Two of five were down. A heartbeat's answer from a follower's earlier run came two seconds late. Runs have no order, so it displaced the living run in the roster, and the log does not name it.
The leader then counted two, and stepped down in that very round. The living run's next envelope would have put that right.

**Fix** (`hasLostQuorum`). A quorum that goes all at once is given 120 ms, which covers one peer status. One that times out is given no more than before. Nothing that is saved or read depends on stepping down.

**What failed.** The first fix waited only if fewer than a majority counted at all. But the dead voters still counted, with old answers.

**Tests.** `TestALateEnvelopeOfAnEndedRunDeposesNoLeaderOfABareMajority`, and the plan in `TestASoundMajorityKeepsItsLeaderAfterARescue`.

**Cost.** A leader whose needed follower has rebooted steps down up to 120 ms later.

## seeds-2

It is not traced, and has no test.
