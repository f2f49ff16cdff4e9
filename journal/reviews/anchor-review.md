# What an independent review of the anchor found

**A voter counted before its anchor moved.** After a power cut, a leader counts the voters that elected it at once. Their anchors moved only
when they heard of their admission. If that news was lost, a disk that was then rolled back by itself passed for intact, and acknowledged entries
were lost. The checker excused it. The anchor now has a second mark, for every acknowledgement that may count, and the checker demands it. One mark would
not do: `Reached` stands still on a disk that is not admitted, so an intact one would be accused. The scenario `rollback-before-admission` lost
entries on 18 of 20 seeds. Seeds 378 and 384 then showed that a snapshot of the true history can replace what was acknowledged in a doomed term, so a replica
now leaves that term first (`snapshot-ends-a-doomed-term`). It costs a field in the anchor's record.

**A hung or full anchor device only warned.** The replica went on acknowledging, so a rollback of any length could pass. Now a write of the log is not
reported done while the anchor is over a second late, and the replica is treated as one whose disk has hung. With the anchors of three real replicas on a frozen file
system, appends stopped after a second, and resumed within 60 ms of the thaw. `TestTheLogWaitsForAnAnchorWhoseDeviceIsHungOrFull` has the rule; the
simulator does not model this fault. It costs availability: promise 5 now needs the anchor's device too. That one second can still be missed.

**The archive was ignored for an image from before the present anchor.** Its copy counted only if the machine's own anchor had signed it. But an image
from a release without anchors has none, and the machine of a replica that was rebuilt elsewhere has another. Such a copy now makes the disk
count as lost, for as long as the copy is there and ahead of it. The test is `TestArchiveGivesAwayAnImageFromBeforeTheLatestAnchor`. The cost: whoever can write to the archive can
keep restarted replicas from electing a leader until the forged copies are deleted.

**In a container the anchor went to the container's own layer,** if the data directory was itself the volume. Nothing warned, since that is another
device. Rolling restarts worked, and the first time that a majority was created afresh the cluster stopped. Such places are now passed over, and with none left
the replica refuses its first start. The test is `TestAnAnchorGoesNowhereShorterLivedThanItsData`.

**`vouch` could make a file that the replica cannot use.** Run outside the systemd unit, or as root, it chose another default place or owner, and the
replica then did not start. It now only rewrites the file that the replica made (`TestDisksWithoutAnchorsCountOnlyOnTheOperatorsWord`). And the runbook's upgrade now says
that the earlier unit leaves no place for an anchor.

Witnesses' proofs and compact frames were read for ways to change or invent a commit, and none was found.
