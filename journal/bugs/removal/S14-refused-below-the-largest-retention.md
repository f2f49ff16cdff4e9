# S14: a user was refused for good below the largest retention

**How it showed.** Under `delete_old`, one replica retained 240 segments and the others 2. Every disk had room for over 256. A lone user was refused in segment 220, under any leader.
So the log never came to the size at which some of it is deleted. An independent review found it in [the fix of S6](../security/S6-quotas-add-up.md#disks-of-different-sizes), before that was released.

**Cause.** The largest `retain_mb` counts, but each replica judged its retention by its own, so a majority said that it was short. Until that fix a leader that refused handed over,
and so came to the one replica that would accept.

**Fix** (`fitsLargestRetention`). A replica goes by the largest consent in the log, if its disk has room for that. One that has not is still shared.

**Tests.** `TestNobodyIsRefusedOnTheWayToTheLargestRetention` fails without it. `TestDisksThatCannotHoldTheLargestRetentionAreShared` fails if the room is not checked.

**Cost.** None. No format changed.
