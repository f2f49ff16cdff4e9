# The recovery protocol

2027-01-04

## The problem

Raft assumes that a disk keeps what it has synced. Here a replica may return with an empty disk, a copy, or a block-level
rollback that leaves no trace. It may have forgotten an acknowledgement that a commit rested on, or a vote that a
candidate is still counting. And three intact replicas must still resume within 5 seconds.

## Options

These were argued by hand. Only the last was built and simulated.

1. **A voter is a (replica, disk) pair, and a new disk is swapped in by joint consensus.** Clean for losses that are
   noticed. It does nothing for one that is not, so a second mechanism is needed anyway, and that one turns out to cover
   both.
2. **A roll call.** On starting, ask every peer for its log's end, and refuse candidates that are worse than the best
   answer. This was my first choice, and it is wrong. C acknowledges x to leader L, is rolled back, and asks B, who does
   not have x yet. B then gets x, and L commits it on L, B and C. L is rolled back too, and only now answers C. C has
   heard from everyone and knows nothing of x. Answers from different moments do not add up to one picture.
3. **Catch up to the leader's commit position, then count.** Also wrong. C votes for D in term 6, is rolled back, catches
   up with L in term 5, and helps L commit. B's vote then reaches D, which wins with C's forgotten vote.
4. **Every boot must be admitted through the log.**

## The protocol

Each run of a replica has a random boot number and a standing: Lost, Unproven or Proven. Only Proven replicas count toward
a commit, a read or check-quorum, and only they answer readers. Envelopes are addressed to a boot number.

**Admission.** A leader notes where its log ends when it first sees a boot number. Once a later frame has committed, and
the newcomer holds that frame on disk, it is Proven. A Lost replica must also have no gap. The frame needs no content, so
under load admission costs nothing.

*Why that is enough.* The frame was committed by replicas other than the newcomer, in the leader's term, after the
newcomer's earlier run had ended. So the leader was current, and everything that the earlier run acknowledged lies before
the frame. Any candidate that the earlier run voted for fixed its log before the frame existed. The frame's majority
refuses that candidate, or else had already voted for it and could not have taken the frame. In the leader's own term,
the newcomer treats its vote as spent.

**Elections.** A candidate wins in one of three ways.

| mandate | needs | safe against |
| --- | --- | --- |
| by the proven | a majority of Proven grants | anything |
| by all | every voter grants, or abstains as Lost; a majority are not Lost | any minority of bad disks |
| unconfirmed | a majority that are not Lost grant, each after a grace period | no rollback among them |

After the last two, the leader counts the runs that elected it until it has admitted them. They do not become Proven by
voting: if two rolled-back replicas did, and the leader then died, they could elect a third that lacks an entry.

**A Proven majority is never overruled by a bet.** A Proven replica may vote and then acknowledge nothing, and restarted
replicas count only after a commit. So after a long stall we used to call such an election unconfirmed, in order to count
them. A review pointed out that this told the operator of a risk that had not been run, and let the checker excuse losses
that three Proven votes rule out. Now the restarted voters are a reserve. Only if they have had the term's first frame
for two heartbeats, and it has not committed, does the leader record a bet and count them. That bet is real but small:
that none has forgotten a vote for a candidate still standing in a later term, which the term leap makes all but
impossible. The simulator excuses no loss by it.

*Why "by all" is safe where the roll call was not.* Every request is addressed at one instant, to the boot numbers known
at that instant, and is never repeated. So all the runs that answer were alive together, and whatever they had forgotten
was forgotten before then. A commit that had finished has an intact holder among them, who compares logs. One still in
flight has a live leader among them, who holds the frame. A forgotten vote has a live candidate among them, whose term
is too high to grant. And having answered, each has left the old term and can finish nothing in it.

**The grace period** is 1.2 s, counted by each voter from when it has had a majority in touch. A
voter that has heard from a better log than the candidate's gives that replica a second grace period in which to
win. It does not wait longer, because promise 5 lets the other two replicas do anything, including being audible and
useless. So "unreachable" means silent for 1.2 s, or unable to win an election in a further 1.2 s. At first that second
period ran from the start of the stall. A review showed that a holder returning after a long stall then got none. One
that is first heard late now has [at least 0.6 s](../consensus/the-tail-of-promise-5.md).

**Witnesses** turn most rollbacks into Lost disks before any of that matters. A leader records the (term, position) that
each Proven replica has acknowledged, and replicas gossip and save these sightings. Within a term an acknowledged position
is never truncated, so an intact disk is never behind a sighting. An Unproven disk is compared as it stood when it was
last Proven, so it cannot outgrow the evidence by restarting or by raising its term.

A disk rolled back to a time when its replica was the *only* voter is a whole cluster, and knows of nobody to ask. So a
sole voter listens for an election timeout before it elects itself. If no later member reaches it in that time it forks,
under strict recovery too: that is every disk of a cluster rolled back, and no minority. The simulator leaves out just
that rollback. At first it left out every rollback of a replica that had ever been alone.

**When the bet is lost.** If an unconfirmed quorum did hold a rolled-back disk, a returning holder has committed entries
that the cluster lacks. It halts and says so, and keeps its files. An unconfirmed election leaps a random number of
terms, so that the two histories do not share one. Which history survives does not rest on that: see [two-bets.md](two-bets.md).

## What was left out

- General joint consensus. A disk is replaced without any change of membership. I first replaced a machine in single
  steps, five voters to four to five, thinking it enough that every quorum is three. A review found the moment at four,
  in which two deaths stop the cluster; going through six has a like moment. For one replacement, a majority of both the
  old five and the new five is the same as three of five *seats*, one of which needs both its holders. That took about
  forty lines.
- Repair before start-up. Damage between the checkpoint and the end of the log makes a replica Lost, though the rest of
  its disk is good. Three replicas damaged in that stretch at once stop the cluster. Frequent checkpoints keep the
  stretch short; damage anywhere else is repaired in place and costs no vote.

## What the simulator found

[docs/simulator.md](../../../docs/simulator.md) lists every bug. [recovery-review.md](../../reviews/recovery-review.md) has two more, found by reading.
