# S12: a leader with a short disk leads again

**How it showed.** A review found that such a leader, if it is elected again, goes on refusing a user although a majority has room.

**Cause.** It knew nothing of the others' room. So it handed over when it refused a user, at most once in ten minutes.

**Fix.** Shares are of [the room that a majority has](../security/S6-quotas-add-up.md#disks-of-different-sizes), so such a leader refuses nobody. The handover was removed, and [has been put back](#the-handover-is-back).

**Tests.** `TestALeaderWithTheSmallestDiskRefusesNobodyWhileAMajorityHasRoom` fails without it. It replaces
`TestALeaderWithTheSmallestDiskMakesWayAgain`, which began by waiting for the refusal that no longer comes.

**Cost.** That leader's disk fills, as it would have under the next leader, and it is then replaced like any full one. Until then it refuses every user: for 0.6 s in virtual time.

## The handover is back

**How it showed.** An independent review found that without the handover such a leader refused a heavy user for as long as an upgrade lasted. And the round `shares` broke P111, which e42393b had promised, in every run.

**Cause.** A follower of e42393b does not tell its room, and is taken to have the leader's. To take the room for plenty instead would let one user fill equal disks during every upgrade.

**Fix** (`replica/disk_share.go`). A leader that refuses a user hands over again, at most once in ten minutes. Shares are still of a majority's room.

**Tests.** `TestALeaderWithTheSmallestDiskRefusesNobodyDuringAnUpgrade` and `TestEachLeaderThatRefusesAUserHandsOverOnceInTenMinutes` fail without it, and `shares` may no longer break P111.
[Six tests had counted on there being no handover](../../reviews/changed-tests.md#the-handover-after-a-refusal).

**Cost.** While a user is refused each replica hands over once in ten minutes, as in e42393b, even where all have told their room and the next can do no better.

## What is left

During an upgrade, such a leader that is elected again within the ten minutes refuses the user for the rest of them (`TestALeaderWithTheSmallestDiskMakesWayAgainDuringAnUpgrade`, which is expected to fail).
Its followers' pulses are those of disks that are all short. There, to serve the user would break P110, and to hand over again would break P111.

[Older peers are now refused](../../decisions/operating/no-old-programs.md), which closes this. The handover is gone again.
