# Exploring every order of events

2027-01-04

## The problem

`tideline sim explore` has to cover two elections, two entries and a power loss, on the real consensus code. Below,
(2, 2, 1) stands for those bounds. Times are from one or two cores of a busy 32-core VM.

## What was tried

**One state of the cluster at a time, depth first.** The first version never ended, even for small bounds. A leader's
count of attempts rises with every Reject, and each copy of a vote request adds a refusal to those that wait for the
disk, so one replica alone had states without end. Leaving both out, delivering at once the envelopes that only provoke
others, and dropping a state whose network is part of another's made it finish: 77,000 states for (1, 1, 0) and 460,000
for (2, 0, 0). (2, 2, 1) was far out of reach.

**Products of sets.** Most events send nothing new, and nobody else can tell when they happen. So the search keeps a set
of states for each replica, and branches only on the rest. The package comment has the details. Each row adds to the
one before, and counts the products visited:

| | (2, 0, 0) | (2, 1, 0) | (2, 0, 1) |
| --- | --- | --- | --- |
| products; a leader offers its whole log; followers are not told the commit position | 10,267 | 654,820 | not tried |
| an Ack implies the lesser ones; the founding frame's is dropped | 2,109 | 36,232 | over 96,000 |
| spent envelopes leave the inboxes, and sending one counts as silent | 722 | 5,147 | 35,721 |

With the last row (2, 2, 1) finished, in under 12 minutes and 13 GB. docs/simulator.md has the current figures. What is
left is mostly the cost of running 1.7 million states of one replica, each rebuilt by replay and hashed by reflection.

**Not done.** Symmetry between replicas 2 and 3 could halve the products, but hardly the states of one replica, and it
would assume that the code treats all IDs alike. Exploring each replica against one shared network would mix envelopes
from histories that exclude one another, and its alarms would need a second search to confirm. Products need none: a
test shows that they hold exactly the states that a plain search reaches, for three small bounds.

## Wrong guesses

- That followers' knowledge of the commit position was the great multiplier. With it gone, one entry still multiplied
  the products by 64. Subsets of harmless Acks were worth a factor of 18.
- That a frame could be known by its mark and its last index. An entry and then an admission frame ends at the same
  index as the two in the other order, and the search raised a false alarm.
- That a planted bug could only add states. With `vote-cleared` or `old-leader-frames`, repeated envelopes queue writes
  without end and the search hung. That is now a broken rule of its own.

## What it does not find

It finds the eleven bugs in `planted_test.go`. These were also tried, and survived: `vote-before-sync` at (2, 0, 1) and
`old-term-ack` at (2, 1, 0). The first is probably masked, since a restarted replica's vote counts only if all agree.
The second may need larger bounds, or may be hidden by the dropping of spent envelopes. `proven-after-restart` makes no
difference to a rollback to the founding disk, which was never Proven, and `unproven-elects` keeps the first leader
from taking office, so that no search begins.
