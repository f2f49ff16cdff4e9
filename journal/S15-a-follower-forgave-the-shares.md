# S15: a follower that retains more forgave the shares

**How it showed.** The archive was down, and two disks were short. The third replica was within its own, larger `retain_mb`. When it came to lead, a user that had been refused got a new share.
One handover later that user had filled both disks, and everybody was refused. An independent review found it in [the fix of S6](S6-quotas-add-up.md#disks-of-different-sizes).

**Cause.** Such a replica kept its counts only while a majority was short, which only a leader works out. As a follower it started them again at every frame.

**Fix** (`HearsOfShortDisk`). In any role it keeps them while a replica in touch says that it is short.

**Test.** `TestAFollowerThatRetainsMoreCountsForWhenItLeads` fails without it.

**Cost.** While one disk is short, the others' counts only shrink to what their logs have grown by. That refuses nobody while a majority has room.

## What is left

A leader's pulse does not tell its room. So if the only short disk in touch is the leader's, the follower still starts again, as one that restarts does.
An independent review showed that one user can then fill that disk, which stops everybody while the third replica is down.
`TestAFollowerThatRetainsMoreCountsBesideALeaderThatIsShort` is expected to fail. No fix was tried: for the leader to tell its room, a pulse needs another field.
