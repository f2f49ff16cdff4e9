# L52: `give-up` offered a part of the log that the archive had

2027-01-05

**How it showed.** By reading, in an independent review, and then on simulated disks. A replica was cut off from its peers, and found damage in a segment. The others archived and dropped that segment meanwhile.
It did not know, so it did not look in the archive, and said that it could not find the frame. `give-up` counts a dropped segment as lacking, and the leader agrees to give up what it has dropped.
So the operator was told that no copy was left, of entries that were whole in the archive. A restore passes over what is given up.

The same happened once the replica had caught up, if it could not then reach the archive, or had another. Its verdict from before stood.

**Cause.** A search that had left out the archive was taken for one that had not.

**Fix.** `Status.Losses` takes a replica's word on a segment that another has archived or dropped only if that replica knows it to be archived (`client/loss.go`).
A replica that learns so withdraws its verdict, and searches again (`upkeep/loss.go`).

**Tests.** `TestNothingIsOfferedToGiveUpOnTheWordOfAReplicaThatHasNotHeardThatItIsArchived` and `TestASearchFromBeforeASegmentWasArchivedOffersNothingToGiveUp`. Both failed before.
The second also requires that the part is offered once the archive has really lost it.

**Cost.** None in a format. The first half is in the client, so use this release's `give-up`. The second is in the replicas, so upgrade those first.

**Review.** An independent review saw each test fail with its half undone, and found no way round them. Under `delete_old` a part that the others have deleted is no longer offered. It need not be: the seeker drops it once it hears of that.
