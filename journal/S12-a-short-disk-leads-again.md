# S12: a leader with a short disk leads again

**How it showed.** A review found that such a leader, if it is elected again, goes on refusing a user although a majority has room.

**Cause.** It knew nothing of the others' room. So it handed over when it refused a user, at most once in ten minutes.

**Fix.** Shares are of [the room that a majority has](S6-quotas-add-up.md#disks-of-different-sizes), so such a leader refuses nobody. The handover and its timer are gone.

**Tests.** `TestALeaderWithTheSmallestDiskRefusesNobodyWhileAMajorityHasRoom` and `TestAUserThatIsRefusedCausesNoHandover` fail without it. The first replaces
`TestALeaderWithTheSmallestDiskMakesWayAgain`, which began by waiting for the refusal that no longer comes.

**Cost.** That leader's disk fills, as it would have under the next leader, and it is then replaced like any full one. Until then it refuses every user: for 0.6 s in virtual time.

## During an upgrade

A follower of e42393b does not tell its room, and is taken to have the leader's. So such a leader still refuses a heavy user, and no longer hands over. To take the room for plenty instead
would let one user fill equal disks during every upgrade. `TestALeaderWithTheSmallestDiskRefusesNobodyDuringAnUpgrade` is expected to fail, and demands that a handover ends the refusal.
