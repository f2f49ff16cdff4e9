# L13: a rollback with every holder down loses entries

**How it showed.** Three replicas saved an entry, two went down and the third was rolled back. It resumed with the two that had never had the
entry, although clients that had been told "saved" were connected.

**The cause.** The documents said that no protocol could do better. That is true only if all that the replica can read was rolled back, and nobody who
knows better is heard.

**The fix.** The [anchor](../consensus/L7-old-membership.md) notices the rollback of a data disk, whoever is within reach. If the machine was rolled back whole, the copy of its anchor in the archive gives it away. And a Go client
or a relay that saw the commit holds the quorum back with a proof that it cannot forge ([witnesses](../../decisions/recovery/witnesses.md)).

**Why the rest cannot be closed.** Take an image of replica 3 while 4 and 5 are cut off. In one run, 1, 2 and 3 save an entry, 1 and 2 fall silent, and 3
restarts from the image. In another, 3 loses power at the moment of the image, and restarts with its true disk. 3, 4 and 5 have the same disks, anchors, clocks
and messages in both. In the second, promise 5 makes them resume. So they do in the first.

**The tests.** The scenario `rollback-behind-the-anchor` and `TestAnchorGivesAwayAnUnwitnessedRollback`. For the archive, `tideline sim --mistakes` and
 `TestArchiveGivesAwayTheRollbackOfAWholeMachine`. For witnesses, the scenarios `witness`,
`witness-behind-a-relay` and `false-witness`, and `TestClientsKeepARolledBackQuorumFromResuming`. The checker excuses the rollback of a disk alone
only if its anchor had not yet passed the image, and requires the anchor to cover every acknowledgement that counts.

What is left is shown by `TestAWholeMachineRolledBackWithNoWitnessLosesNothing`, which is expected to fail.

**The cost.** That of the anchor. With an archive, one small object for each replica is replaced every second while the log grows, and a start or a stop
waits up to a second for an archive that hangs.

**Review.** An independent review lost entries to the rollback of a disk alone, which the checker excused, and found that the archive's copy was
ignored for any image from before the present anchor. Both are fixed: see [anchor-review.md](../../reviews/anchor-review.md).

## The proof, step by step

It is about any protocol, and assumes only promise 5, and that a replica acts on what it can read and hear.

1. Cut off 4 and 5, and let no archive answer. At time t take an image of all that 3 can read at a start: its disks, its anchor and its configuration.
2. Run A: a client asks for x, and by promise 5 it is saved by 1, 2 and 3. 1, 2 and the client then fall silent for good. At time u, 3 starts from the image, and is connected to 4 and 5.
3. Run B: 3 loses power at t, so that its disks are the image. 1, 2 and the client fall silent as in A. At u, 3 starts, and is connected to 4 and 5.
4. 4 and 5 have heard nothing since before t in either run. 3 reads the same bytes and the same clock. Give all three the same random numbers and delays. By induction on their steps, they send the same messages in both runs.
5. In B their disks are intact, so by u + 5 s they save a new client's y, at the index after their logs. So they do in A, where that index is x's.

A data disk that is rolled back by itself does not fall under this, however short the rollback: see [L23](L23-the-anchors-lag.md).

## Under strict recovery

Strict recovery need not resume in B. But it must go on in these, or a cluster could never outlive a power cut, a new disk or a partition.

| run A loses entries | run B must go on, and looks the same to all who take part | test of A, expected to fail |
| --- | --- | --- |
| Every holder of x is rolled back whole to before x, or some are and the rest are new machines. The others never heard of x. | The power fails at the time of the images, and those same machines are replaced. Every voter is up. | `TestAFrameWhoseHoldersAreAllRolledBackIsNotLost` |
| Every voter of an earlier membership starts from an image of that time, or empty, out of reach of the later voters. | The power fails at that time, and the membership never changes. Every voter is up, and none has heard of any other replica. | `TestOldMachinesOfAnEarlierMembershipDoNotForkTheLog` |
| As steps 1 and 2, but the image has 3's memory, and it goes on running from there. | 3 is paused from t to u, and its connections are reset meanwhile. No replica has restarted, and a majority is connected. | `TestAMachineRevertedWithItsMemoryAndNoWitnessLosesNothing` |

Where a trace is in reach it is used: a Lost voter's memory ([L21](L21-old-disk-beside-a-damaged-holder.md)), the archive's copy of the anchor at a start, any later voter that is heard, and [a peer's echo](L22-reverted-with-its-memory.md).
