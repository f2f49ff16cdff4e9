# W46: a reverted node refuses an append that it had passed on

2027-01-05

Open.

**How it showed.** An independent review of [L56](L56-a-reverted-relay.md) took a snapshot of a relay that had just been given an append. The relay forwarded it, and it was saved. The relay was then reverted, reached no replica,
and refused the append, against promise 4. The other order gives an append that is refused and then saved. If both lives pass it on, by different routes, one with no client ID is saved twice.
A replica or a Go client that holds an append at the snapshot is in the same position, until a peer stops the replica.

**Why it cannot be closed.** After a revert of memory, clock and disk, a node that hears nobody is in exactly the state of one that was given the append and was then cut off. The request may even be in the kernel's buffer, where the program
has not seen it. So the node could avoid the wrong refusal only by refusing nothing, ever, not even a write that it has no room or no leader for. Every client would then have to take each such answer as unknown.
Nor can the leader tell the second copy of an append with no client ID from a new one.

Nothing that was acknowledged is lost, and a numbered append is still saved at most once.

**Test.** `TestARevertedRelayRefusesNoAppendThatItHadForwarded` is expected to fail.
