# Evidence of a commit

2027-01-04

## The problem

Two independent reviews lost acknowledged entries while an intact holder of them was connected.

- On real machines the holder won the election, could not commit within 1.2 s over a slow link, and was replaced by three
  replicas that lacked the entries. Once it then dropped them as uncommitted.
- In the simulator the holder's disk hung. Its pulses said that the log was committed beyond the others' ends, and they
  resumed all the same. The checker excused it, because it called any holder with a fault unreachable.

Both came from one wrong belief: that every wait for another replica trades against promise 5. A wait for a frame that is
*known to be committed* does not. Three intact disks hold every such frame, so a quorum that lacks one is not the majority
that the promise speaks of.

## Options

1. **Refuse an unconfirmed vote while a peer's latest pulse shows a commit that the candidate lacks.** The review's three
   lines. But a pulse is forgotten 2.4 s after its sender falls silent, reaches only those who hear the sender, and does
   not outlast a restart. An operator who finds a cluster stuck will restart it.
2. **Keep the furthest commit mark as one more sighting.** Sightings are already passed on and saved. But a bare mark
   cannot tell a log that is behind from one that has forked and committed something else, so late evidence could stop a
   cluster that must go on. Argued, not built.
3. **Keep an outline of the committed log, pass it on and save it.** Chosen. Every vote, candidacy and first commit is
   checked against it. It is dropped when the replica's own commit reaches it, or contradicts it, which raises the alarm.

It is saved with the manifest's hints, up to a second after it is heard. Saving it before each vote would put a disk write
behind every pulse, for a follower is nearly always a little behind the commit.

## The holder's last frames

A holder does not know that its last few frames are committed, so only time protects them. It keeps its turn while it
delivers frames or a snapshot, for 0.4 s more than a silent better log gets. (It was 0.6 s until the worst case was added up.) Time in which it has committed frames that
nobody else has is not counted, since no majority could have resumed sooner. And it no longer resigns for not having
committed while a majority is catching up with it. Resigning made the frames in flight useless, as they bore the old term.

That still lost the last frame in 3 of 200 seeds of `holder-behind-a-slow-link`, whose link needs 2 s for a frame. But there the
replicas had *seen* a whole majority lack committed frames, which proves a rollback among them. Promise 5 owes such a majority
nothing, so the holder now keeps its turn for as long as it is the only other replica that they hear.

What is dropped all the same is first copied to a file. The first rule was "the term has leapt by 64 or more since my
last commit". A trace then showed an unconfirmed election with no leap: its pre-vote had been won by all, and a voter fell
silent before the vote. So frames are also set aside when the frame or snapshot that replaces them records such an election. Setting aside at every truncation would leave a file after most changes of leader, and nobody would read them.

## A snapshot is not the entries

Letting a replica take a snapshot from any peer, before there is a leader, reopened all three scenarios below. The rolled-back
quorum took the state from the holder, which met the evidence, and then resumed with a gap and without the holder's last frames.
It went unseen for half an hour, until another change moved the holder's checkpoint so that its cache began after the others'
logs. Not asking while a majority lacks the evidence would depend on the order in which the replicas start. Instead a replica
whose log ends with a snapshot does not stand, and its manifest remembers that. Three intact disks always include one that took
the committed frames as frames, so promise 5 loses nothing.

## Growing from three to five

With replica 1 down, a cluster of three grew to five. Then 2 and 3 were rolled back, and the original three elected a leader
"by all" under their old membership, under strict recovery too. To those three it is an ordinary restart of a cluster of
three, so no rule of elections can help. The growth itself must wait: a change that raises the number of disks which may
be lost needs every present voter to hold the latest membership. The review's plan expects the fifth voter to be promoted
while 1 is down, so it was rewritten to expect the refusal, and then to grow and roll back as before.

One case remains. A replica that was removed while it was down keeps its old membership. If it is started again beside two
disks that were rolled back to the same time, they are a whole cluster of three. [That is now guarded too](closing-the-recovery-doubts.md).

## Numbers

Seeds that lose entries, before (40 seeds) and after (100):

| scenario | before | after |
| --- | ---: | ---: |
| `known-committed` | 40 | 0 |
| `evidence-outlives-its-bearer` | 40 | 0 |
| `holder-behind-a-slow-link` | 39 | 0 |

On five real processes with the audit's script (an ext4 image rolled back, the holder's link capped, 10,000 appends a second),
the old code lost 2,696 entries in one run at 50 Mbit/s. The new code lost none in six: three at 50 Mbit/s, which also kept
promise 5, two at 20 and one at 10. In those three the cluster waited for the holder until the script lifted the cap, after 6 s.

A wrong guess in the checker: "the voter forgot the frame" was first "the rollback destroyed its copy". Seed 625 showed a voter
that had dropped the segment under its retention rule before the rollback, so there was no copy to destroy.
