# access-2 and K32: reads were served by users that were out of date

2027-01-09

**Found by** an independent test of users and rights. K32 was stated in the manual.

**How it showed.** The first admin's password, long since replaced, read an entry at an edge that was starting: 15 of 24 restarts with 3,000 users. And a node that was cut off served a removed user without end.

**Cause.** An edge has no log, so it starts with the users of its file. Only writes waited for the true ones. Its tunnel could come up first, since a long list travels apart.
And a node that had once been current stayed so for good.

**Fix.** One test at the top of `fromClient` covers reads, ends and catalogs, at every kind of node. The node must hold a lease on the users, and the session's [admission](access-3-the-leader-judges-users.md) must hold for them.
The second half matters: the report proposed only to refuse while the users may be stale, which leaves the race of access-3 for a read that is in the inbox when the news comes.

The lease begins when a node is proven or its source reports, and only a leader renews it. Each report carries the age of its sender's lease. Without that, each level of relays under a cut-off follower would have added five minutes.
When it lapses, the keyring ends every account's sessions, and so their open reads and whatever a door had read ahead.

An independent test of this fix found one thing that the door answers without the replica: the old password still got profiles at an edge with no source. They now need the lease too
(`TestANodeThatHasNotHeardGivesTheFilesAdminNoProfile`). So a node that has never found a leader cannot be profiled.

**Why five minutes.** A cut-off node has no new entries to give away, so the harm is bounded to what it had. A shorter lease would stop plain reads during a reboot of the majority, or at a standby before its operator can act.

**Tests.** `TestAnEdgeServesNoReadBeforeItHasHeardOfTheUsers` and `TestNodesThatAreCutOffStopServingReads` in internal/core/replica, and `TestLoginsEndWhenTheUsersAreNoLongerKnown` in internal/server/security.

**Cost.** Availability: with security, plain reads stop after five minutes without a leader. `status`, `resume` and the rescues do not need the lease.
