# L13: a rollback with every holder down loses entries

**How it showed.** Three replicas saved an entry, two went down and the third was rolled back. It resumed with the two that had never had the
entry, although clients that had been told "saved" were connected.

**The cause.** The documents said that no protocol could do better. That is true only if all that the replica can read was rolled back, and nobody who
knows better is heard.

**The fix.** The [anchor](L7-old-membership.md) notices the rollback of a data disk, whoever is within reach. If the machine was rolled back whole, the copy of its anchor in the archive gives it away. And a Go client
or a relay that saw the commit holds the quorum back with a proof that it cannot forge ([witnesses](witnesses.md)).

**Why the rest cannot be closed.** Take an image of replica 3 while 4 and 5 are cut off. In one run, 1, 2 and 3 save an entry, 1 and 2 fall silent, and 3
restarts from the image. In another, 3 loses power at the moment of the image, and restarts with its true disk. 3, 4 and 5 have the same disks, anchors, clocks
and messages in both. In the second, promise 5 makes them resume. So they do in the first.

**The tests.** The scenario `rollback-behind-the-anchor` and `TestAnchorGivesAwayAnUnwitnessedRollback`. For the archive, which the simulator's anchors do not
use, `TestArchiveGivesAwayTheRollbackOfAWholeMachine`. For witnesses, the scenarios `witness`,
`witness-behind-a-relay` and `false-witness`, and `TestClientsKeepARolledBackQuorumFromResuming`. The checker excuses the rollback of a disk alone
only if its anchor had not yet passed the image, and requires the anchor to cover every acknowledgement that counts.

What is left is shown by `TestAWholeMachineRolledBackWithNoWitnessLosesNothing`, which is expected to fail.

**The cost.** That of the anchor. With an archive, one small object for each replica is replaced every second while the log grows, and a start or a stop
waits up to a second for an archive that hangs.

**Review.** An independent review lost entries to the rollback of a disk alone, which the checker excused, and found that the archive's copy was
ignored for any image from before the present anchor. Both are fixed: see [anchor-review.md](anchor-review.md).
