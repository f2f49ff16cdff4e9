# Plain Raft reads alone

**Current.** The defences against old disks and machines are the files of `raft` that are named `recovery`. Its package comment gives an order for the rest. Its assertions went from 13 to 30.

2027-01-10. A review found some 2,800 lines of defences lying among those of the paper, with nothing to say which could be skipped.

| option | verdict |
| --- | --- |
| A package of their own, behind one interface | Not built. They read the log, the roster, the timers and the role, and cut the log, so the interface would be most of `Node`. |
| **Name the files, and move the defences out of the plain ones** | The weighing of votes went to `recovery_mandate.go`, that of acknowledgements to `recovery_admission.go`, and their upkeep to one call. The trace hash of 24 seeds with mistakes did not change. |

The aim was that plain Raft should ask them one question: does this count? It asks that of votes and of acknowledgements, but not only that. Evidence must also stop a vote, a frame and an acknowledgement,
and a reused mark must stop a follower, at the very places where those are decided. So those calls remain in `vote.go`, `follower.go` and `leader.go`.

An assertion stops a replica in production. So none was added on what a peer sends, or on what an earlier release left on a disk.
