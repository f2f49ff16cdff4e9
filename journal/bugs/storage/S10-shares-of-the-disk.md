# S10, S11, W27: three faults in the shares of the disk

2027-01-05

An independent review found these in [the fix of S6](../security/S6-quotas-add-up.md#one-user-filled-the-disks), before it was released. Each test was seen to fail without its fix.

| | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| W27 | A leader that had been replaced, and did not know yet, refused the retry of an append that its successor had saved. | It answered at once, as for full disks, which can commit nothing. | The refusal waits for its round, which confirms the leader. | `TestADeposedLeaderDoesNotRefuseTheRetryOfASavedAppend` |
| S10 | A lone user was refused although retention dropped as much as it wrote. | The counts started again only within this replica's own `retain_mb`. Under `delete_old` the largest counts, so they grew for ever. | The counts shrink as segments are dropped. | `TestWhatRetentionHasDroppedCountsAgainstNobody` |
| S11 | A small append was saved just after a large one was refused. A Kafka producer without idempotence would send the large one again, out of order. | The size of the write counted toward the share. | Only what the user has written counts. | `TestNoSmallAppendOvertakesALargeOneThatIsBeyondTheShare` |

**Cost.** Such a refusal takes a round trip to a majority. A user can pass its share by the writes that it has in flight.

**Review.** A second independent review found that the fix of S10 let the disks fill again. Each dropped segment was taken off every count in full. So two users who each wrote as much
as a slow archive took were never refused, and left nothing for a third. To share the dropped bytes out was not enough, since a file also holds room that nobody was charged for.
So the counts now shrink, in proportion, only to what the log has grown by. `TestTwoUsersCannotFillTheDisksBehindASlowArchive` fails without that.
It found no fault in the fixes of W27 and S11.

## What is left

When room comes back in the middle of a pipeline, a later batch can still be saved before a refused one is sent again, as after full disks. Numbered appends and idempotent producers keep their order.
That breaks no promise. The order of P12 is promised to Kafka producers with [the advised settings](../../../docs/kafka.md#settings-for-the-promises), which include idempotence. Without it the refusal is true, and the retry is a new append.

## Less than a ninth

**How it showed.** The round `shares` has one user append 1 MB at a time, to segments of 2 MiB, until it is refused. At `e42393b` and `8c652df` it found 378 MB free and left 32 MB, where a ninth is 42 MB.

**Cause.** The room was counted in whole files, and the user's writes in frames. A file of 2.5 MiB held two of those appends, and the rest of it was charged to nobody.

**Fix.** A frame that ends a segment pays for the rest of its file. If the segment ends early because a frame does not fit, that frame pays.

**Tests.** `TestAUserLeavesANinthOfTheDisksThoughItsAppendsWasteTheEndsOfFiles` left 9.7% and 7.9% without the fix. `TestAUserLeavesTheOthersANinthOfTheDisk` plays the round, and now passes.

**Cost.** Such a user is refused sooner. As with a frame's padding, the user with the frame's largest command pays, so a modest one is now and then charged for the end of a file. That is at most 512 KiB, unless its own write did not fit.

**Review.** An independent review found that the frame's first user paid at first, so that a light user could be refused for another's appends: [H46](H46-a-light-user-paid-for-anothers-file-ends.md).
The counts are in no snapshot, frame or message, so replicas of different releases store the same. They differ only in when they refuse as leaders.
