# A third review of recovery

2027-01-04

An independent review read the changes since `a6f969f` as an attacker of safety: [evidence of a commit](../decisions/recovery/evidence-of-a-commit.md),
entries set aside, growth under strict recovery, snapshots from any peer, and commit notices that ride on later frames.
Each finding was first shown by a plan or a script, which is now a test.

## What did not hold

| finding | test | before | after |
| --- | --- | --- | --- |
| A relay told a rolled-back quorum of committed entries, and it resumed without them. The checker excused that. | `evidence-from-a-relay` | 20 of 20 seeds lost entries | 0 of 200 |
| A power cut erased evidence that had been heard in the last second. | `evidence-outlives-a-restart` | 3 of 20 lost entries | 0 of 200 |
| A quorum resumed with acknowledged entries on none of its disks. | `gap-that-no-voter-holds` | 100 of 100 | 0 of 200 |
| A follower acknowledged a log that its evidence ruled out, and so committed a fork. | `evidence_withholds_an_acknowledgement.txt` | fork | none |
| A forked follower served a linearizable read from the lost history. | `read_at_a_forked_follower.txt` | stale read | none |
| One late pulse made an intact majority wait for an outsider without limit. | `TestALatePulseDoesNotShowAShortQuorum` | no leader | elected |

**Relays.** Their visits already said where their logs end. To treat that as ordinary evidence would have let a stolen relay
key stop every election, and commit frames through `commitByEvidence`. So it is kept apart, and rules out only an unconfirmed
election. A lie then costs what `strict_recovery` costs (`evidence_from_a_lying_relay.txt`). I considered not saving it, so
that a restart would clear a lie. But a restart would then clear the truth too. It is dropped once a leader has outlasted it.
[Witnesses](../decisions/recovery/witnesses.md) have since replaced this.

**Saving evidence.** A write behind every pulse was rightly rejected. But evidence matters only to a replica that has no leader
and lacks the frames, and there it seldom changes. It is now saved at once in that case, which leaves a window of one sync.

**The gap.** A replica at a snapshot does not stand, but one more frame from the holder ended that rule. To refuse any candidate
with a gap would break promise 5, since three intact replicas may each have a different one. So ballots list what the voter
lacks, and the candidate intersects the lists. My first plan for this passed on the old code: it waited 1.5 s before the power
cut, so the holder had saved its sighting and the rollback was witnessed.

**The acknowledgement.** Evidence was checked against each frame as it was taken. A follower that already held a long stale
suffix took the new leader's first frame, which lay beyond the evidence. The check now also guards the acknowledgement.

**The read.** Relays had been [taught to compare the frame](../decisions/reads/forks-at-relays-and-survivors.md) in a read's answer. Followers still
compared only its position, until the leader's probe stopped them. The comparison is now where every read becomes ready.

**The late pulse** was found by `--rescues` seed 556 at `33a7741`. The rule that a majority seen to lack committed frames waits for
their holder assumed that a pulse is current if the stall is long. A pulse now counts only if it echoes a time after the
commit was known.

`follower.leaderBoot` had no test. It now has one, which fails if the roster's boot number is used instead.

## What held

By reading, I found no way for a snapshot to restore a vote, raise a disk above its sightings, admit a Lost replica that has a
gap, count toward a new commit, or drop a frame that could still commit. A commit notice is capped by what matches the leader.
A forced restart carries over neither evidence nor the end of a snapshot. The rule for growth covers a learner that only two
rolled-back disks knew of.

A throwaway generator wrote plans around an unwitnessed rollback: one or two disks harmed, small caches, relays, strict recovery,
and faults aimed at snapshots and elections. No check failed in 632 plans at `33a7741`, or in 533 at `43a5740`. The 92 with an
excused loss in the first set were run again with a checker that remembers evidence across later restarts, and none failed.
The generator did not find the gap, because no general check looks for a quorum that holds no copy. Only the scenario does.

Of `--rescues --seeds 1..2500`, four failed before these changes (`7452c14`) and two after (`43a5740`: 1154 and 1551, on
steadiness, not examined). That difference is within what any reshuffle gives.

## Still open

The four doubts about safety that were listed here were all real, and are [closed](../decisions/recovery/closing-the-recovery-doubts.md).

- `--rescues` seeds 309 and 808 missed promise 5 at `33a7741`. In 309 a relay caught up slowly after two elections. In 808 the vote
  split twice at a round trip of 80 ms. Later changes reshuffled both, and neither cause was fixed.

Two of those doubts were checked again later, by taking their fixes out. Without the rule that an unconfirmed election must leap,
`TestAnUnconfirmedElectionAlwaysSkipsTerms` fails with a reused term. Without `isDisputed`, `TestNoSnapshotIsTakenFromAForkedReplica` never ends.
Both pass with the fixes in.
