# revert-1: stale reads after a revert with memory

2027-01-10. Two seeds with mistakes. **Narrowed: it is open where no archive answers in time, and no protocol can close that.**

## The two seeds

**8667076, at de2a6b2f, with no archive.** Leader 1 is cut off, and its clock runs at a tenth of its speed, so it does not step down. 2 and 3 elect 3, and commit. 2 is reverted to before its vote, meets only 1, and answers its heartbeats. 1 serves a read.

**8641349.** No commit that I built fails at it, of six. dbaea69a has the same story, and excuses it. Leader 3 commits with 2, and is reverted by 216 ms, which is too little for the archive's copy of its anchor to have moved.
It then meets only 1, which has restarted and never had those frames. The failing build differed in that 1 was still an heir when it answered, and the excuse knows only proven followers.

## What could be fixed

The first story also worked beside an archive. A replica read the archive's copy of its anchor before it voted or led with a peer that had been away, but not before it followed one.
A directed test got the stale read, and worse: the deposed leader committed another frame in the place of a committed one.

A follower's answers to heartbeats and its acknowledgements now wait for that reading too, for at most 300 ms. The reading begins as the peer returns, and the leader already waited for its own. A leader that stays in touch costs nothing.
`TestARevertedFollowerHelpsNoDeposedLeaderBesideAnArchive` fails both ways without it.

## Why the rest cannot be

Let R be the reverted machine, t the time of its snapshot and u that of its revert. Let M be a majority with R, whose other members have heard nothing since t from R or from anyone outside M. No hypervisor or archive tells R anything.

1. Run A: after t, R and the replicas outside M are a majority, and by promise 5 they save x. Those then fall silent, with x's client. At u, R is reverted, and a client asks M for a linearizable read.
2. Run B: R is paused from t to u, and the replicas outside M fall silent at t. Nobody saves x. At u the same client asks M.
3. M's members have the same memory, disks, clocks and messages in both. In B they are a connected majority that has not restarted, so they must answer, without x. So they do in A.

R's role does not matter, nor whether the old leader is in M. A lease would only end that leader's term, and M would then elect another without x, as in [L22a](L22a-the-archive-tells-of-a-revert.md).

`TestAMachineRevertedWithItsMemoryAndNoWitnessCanGiveAStaleRead` shows both stories, and is marked. The simulator's excuse was not widened, so a fresh seed with mistakes can still fail so. Two did, in about 40,000 of all modes.
