# Two users could take all of a door

2027-01-05

**How it showed.** By reading. One user's quota was over half of a door's connections, of the node's open files, of the HTTP door's requests and of the
memory for reads, and half of the memory for HTTP bodies. So two users could leave nothing for a third.

**Fix.** One rule for all five, in internal/core/base/fair, much as for lasting state. Once a pool is crowded, a user may hold only a multiple of what is still free.
Each greedy user in turn gets three fifths of the connections that are left, and forty even users still fill 98% of a door.

**Tests.** `TestTwoUsersCannotTakeAllConnections`, `TestTwoUsersCannotTakeAllOfTheDoor` and `TestTwoUsersCannotTakeAllOfTheMemoryForReads`.

**Cost.** Two busy users are refused before the door is full. With security one user's reads have 96 MiB, where they had 128.

**Appended bytes have no quota, and that is no fault.** The design bounds what a request costs and the state that a lagging replica must be sent. Entries are
not in that state, and an append has at most 8 MiB. For the log itself the design has another rule: nothing is dropped without an archive or the operator's word, a
full disk refuses appends, and promise 5 assumes room. A quota on bytes would be a new feature, and any default would one day refuse an honest writer.
That no longer holds at the end of the disk, where users now [get shares](S6-quotas-add-up.md#one-user-filled-the-disks).
