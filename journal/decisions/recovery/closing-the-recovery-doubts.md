# Closing the doubts about recovery

2027-01-05

[The third review](../../reviews/third-recovery-review.md) left four doubts. Each was written as a script first, and all four were real.

## A removed replica beside two rolled-back disks

Replica 1 of three dies and is replaced. The cluster grows to five, 2 and 3 are rolled back, and 1 is started again. The script
forked under strict recovery, by an election "by all", with no grace period and no record. Three of five disks were intact, so
that is outside the exception. The founders of a cluster of one or two can do the same with no removal at all.

To those replicas it is an ordinary restart, so only the change of members can be guarded.

1. **Wait for the removed replica's answer.** A dead machine gives none. And one that did answer may later be started empty, and abstain.
2. **Record in the membership how large it was at each removal.** Exact, but a new format in the log and the checkpoint.
3. **After any removal, grow only to the next odd size without the operator's word.** Chosen. That size tolerates no more than the
   cluster did before the removal, and the rule needs nothing new on disk. A test tries every sequence of seven changes.

The price is some needless refusals, as when five shrink to three and grow again. My first rule also refused to replace a *live* voter
among four, which the command's own test does. Such a voter holds the present membership, and can never go back to the smaller one.

## An unconfirmed election with no leap

The suspicion was only that frames would not be set aside. The script showed worse: one late pre-vote let a rolled-back quorum
win the very term that it had forgotten. Frames of two histories could then share a mark, and nothing would show the fork.

Now an election that has skipped no terms cannot be won unconfirmed. By itself that would let a replica which answers pre-votes and never
votes hold up promise 5. So a candidate also leaps whenever a voter has restarted and the grace period is over. Frames are set aside by
the term of what replaces them, since that comes before the leap, and not by the replica's own commit, which need not.

## A snapshot from the forked holder

This cost no entries, but an emptied replica had to be emptied again. It now takes no snapshot from a peer whose committed log
contradicts the leader's, or with no leader, any other peer's. If it can hear only the holder, it cannot know.

## A relay's word after the election

[Witnesses](witnesses.md) replaced that rule. The same scripts showed that a leader's heartbeat was no evidence either.

## The checker

| the excuse was too wide | now |
| --- | --- |
| Evidence was forgotten at its hearer's restart. | It is kept, except what was heard in the last 2 to 4 s of running with a sound disk. The system saves it within about one. |
| A leader's heartbeats and frames did not count. | They do. Nor had relays' visits counted: the code for them could never be reached. |
| A voter had "forgotten" a frame if a fault had ever destroyed its copy. | It must have started without it, after a rollback. |
| Any rolled-back voter excused two leaders in a term. | It must have voted in that term before. |
| Evidence counted only until the vote. | A separate check follows it up to the first commit. |

There is also a general check for a quorum that holds no copy. And the ledger had missed a commit that a leader made in the round in which
it stepped down (seed 22979).

Drawn faults met an unwitnessed rollback about once in a thousand seeds, too seldom to catch a bug in these rules. One in eight of the
seeds with five replicas now opens with one, and the 13 new planted bugs are all caught within 384 seeds. The sweeps found two more faults:

- **A follower acknowledged a snapshot of another history** (seed 384), because it came from its leader. That leader had stepped down, and
  taken the snapshot itself. Nobody was left to count the acknowledgement. A follower now goes by its leader's outline.
- **An intact majority waited for an outsider** (seed 2873, and `--rescues` 11806, 14006 and 22314). The rule about gaps read
  the store's list of missing ranges, which also has damaged frames and unverified ones. I first thought the checker wrong, since a damaged
  disk is not intact. But 22314 had no damage, only ranges that had been joined. The manifest now lists what snapshots skipped.

`block-unchecked` was masked because damage to a local log almost never hit an index block that a reader then followed. Damaging every index
block caught it in about one of 55 such seeds. Reading from that replica at once, four times over, catches it in 9.
