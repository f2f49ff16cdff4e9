# adopter-3: with security, disks that ran out gave no sign

2027-01-09

**Found by** an independent test that ran a week of an adopter's routines.

**How it showed.** Every append of the only writer got 507. `tideline_disk_full` was 0 everywhere, `status` had no note, no node logged a word, and no alert was pending.

**Cause.** The leader refuses a user at its share of the last room, which is just what keeps the disks from filling. Every sign was tied to a full disk.

**Fix.** The refusal itself now sets `DiskRationed` in the leader's status for a minute, and warns `disk.rationed` when that begins. `status`, the live page, `tideline_disk_rationed` and the alert `TidelineDisksRationed` follow from it.

To set `tideline_disk_full` would have needed no new alert, but it would be false, and `tideline restart` refuses to go on beside a full disk. A restart with a lower `retain_mb` is the cure here.
To add `disk_full` to the alert on clients' errors would have taken ten minutes, and left `status` silent.

**Tests.** `TestARefusalForAShareOfTheDisksShows`, in internal/core/replica, and a case in deploy/alerts_test.yml.

**Cost.** One more field in a status.
