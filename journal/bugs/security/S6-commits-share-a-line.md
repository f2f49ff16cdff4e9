# S6: one user's commits to groups delayed another's

**How it showed.** A flood of commits held up a bystander's by 0.3 s.

**Cause.** The coordinator takes users' calls by turns, but its changes reach the log in one order. It took calls until 8 MiB were on their way, and
one user could own all of that. It then took none, not even heartbeats.

**Fix.** A user that has over 512 KiB of changes unanswered misses its turns until the log catches up (`kafka/groups.go`). Its heartbeats have a lane of their own,
which is never paused. To share out the leader's queue by owner instead could reorder one group's changes, since a group's owner can change.

**Test.** `TestOneUsersCommitsDoNotHoldUpAnothers`. The bystander's commit waits for two of the flood's, and waited for 33.

**Cost.** With security, one user can commit about 1,500 small offsets for each round trip to the disks. A single change of up to 4 MiB still goes whole.
