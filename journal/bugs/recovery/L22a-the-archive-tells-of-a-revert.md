# L22a: a machine that is reverted with its memory, and meets only peers that know no better

2027-01-09. Found by reading. **Narrowed: it is open without an archive that answers.**

**How it showed.** 1, 2 and 3 saved an entry while 4 and 5 were cut off. 3 was reverted with no sign from its hypervisor, and elected 4.

**Cause.** To those three this [equals a pause](L13-unwitnessed-rollback.md#under-strict-recovery). But that proof assumes that no archive answers. The archive has a copy of 3's anchor, which only a start read.

**Options.**

| rule | why not, or why |
| --- | --- |
| Count as unproven after a leap of the clock, or when all links are reset | A pause does both, and the clock may go back with the memory. A cluster would wait for every voter after an ordinary fault. |
| Read the copy every second | The vote comes first. |
| Read it before every vote | Each failover would wait for the archive. |
| Read it when a peer comes back from a silence, or restarts (chosen) | Any other peer has an echo that is later than the copy. |

**Fix** (`raft/recall.go`). Until the copy is read, a proven replica holds back that peer's requests for votes, its votes and its answers to heartbeats. So it neither votes, wins, sends frames nor confirms reads with that peer.
The copy is judged as a peer's sighting is, and only if this anchor signed it. The archive gets 300 ms.

A reverted machine would also have written its old anchor over the copy within a second. So the mirror reads first, and leaves a copy that is beyond all that its run has known (`store.Mirroring`).

**What failed.** At first only a held message began the reading. Followers send each other none until their leader fails, so an ordinary failover waited for the archive. It now begins with the returning peer's status.

**Tests.** `TestTheArchiveGivesAwayARevertThatNoPeerCan`, for a follower and a leader under both kinds of clock, `TestAnElectionWaitsForTheArchiveOnlyBriefly`, `TestAnOrdinaryFailoverDoesNotWaitForTheArchive`,
and on real processes `TestARunningReplicaStopsAtAnArchivedAnchorThatItHasForgotten`, in which the copy is moved on, and no memory is reverted.

**Cost.** One small read before each copy of the anchor, and one for each peer's return. An election that needs such a peer waits for that read, or 300 ms if the archive hangs.

**What is left.** There is no archive, it takes over 300 ms, or the copy had not yet passed the snapshot, which takes about a second. The proof then applies.
`TestAMachineRevertedWithItsMemoryAndNoWitnessCanLoseAFrame` shows that. A follower's answers to such a peer [now wait too](revert-1-stale-reads.md).
