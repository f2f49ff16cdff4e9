# access-3: a removed user appended through a replica that was starting

2027-01-09

**Found by** an independent test of users and rights.

**How it showed.** A follower was stopped, and a user removed. The follower was started while that user sent appends without waiting for answers. Some were saved, in 9 of 24 restarts.

**Cause.** The door judged a write by the users of the follower's old log. The replica refused writes until it had heard of the present users, but it tested that when it took the write from its inbox.
So what was judged before the news and taken after it passed both, and the leader trusted the follower. Any write that waited anywhere, as in a paused node's queue, outlived its user in the same way.

## Options

| option | why not, or why |
| --- | --- |
| Refuse, at the follower, the sessions from before it became current | The report's proposal. It cures the start, and not a pause or a long queue. |
| The leader judges every write's streams again | [Rejected before](../../decisions/security/users-in-the-log.md) for its cost in the serial stage. It also misses a replaced password, whose rights are the same. |
| A bundle names the version of the users that admitted it | Each user would need the position of its last change in the state, and the file's users have no version. |
| **A bundle names its user and a digest of that account** | Nothing new is stored. If the digests are equal, the door judged just as the leader would have. |

**Fix.** That pair is a `wire.Admission`. A session gives it to the replica with its `Hello`, each bundle carries it, and `sealRound` asks `access.Roll` once for each stretch of a bundle.
The leader's roll includes a change that is planned and not yet committed, so a write is judged at its place in the log. This covers requests that named no author, too: changes of users and members, handovers and `give-up`.
The refusal is `Unavailable`, so the client logs in again and is then told the truth by a door. A replica checks that a relay's admission is that of the user for whom it vouches.

It replaces the test of `mayBeStale` on the path of writes.

A lead of the same report was true by reading, and is closed too: a voucher's token was not checked against the name that it claimed.

**What is left.** A Kafka coordinator saves offsets and rosters in its own name, often for several users at once. Those are bound by its door, within about a second.

**Tests.** `TestNoNodeActsForAnAccountThatHasChanged` and `TestAnAppendJustBehindItsUsersRemovalIsRefused`, in internal/core/replica.
The simulator now has an employee, who goes on appending after the admins have removed it, through doors that never notice. The ledger fails any append whose user had been removed at its place.
That check replaces "a node passes on no write before it has heard of the users", which described the old mechanism and passed with the bug. An independent review found it stricter for removals, but it covers no other change of an account, nor other writes: only the first test does.
The planted bug is `leader-trusts-the-door`.

With the employee, `--kafka` seed 62 at first failed: `delete_old` deleted nothing. That was right of it. No simulated log had had two users, and such a log keeps everything for `retain_hours`.
Those plans now set that to 0, which it had always been in effect, and the check is unchanged.

**Cost.** Up to 75 bytes in each forwarded bundle, and 2 without security. One lookup in a map for each stretch at the leader.
