# L56: a reverted relay acknowledged an append that was never saved

2027-01-05

**How it showed.** An independent review of [W24](W24-a-revert-between-two-pulses.md) reverted a relay with its memory, just before the result of an append reached it. The relay then took another append,
and answered that with the late result. The leader had dropped the new bundle as a repeat, so the client was told "saved" of an entry that is in no log. A gateway did the same.

**Cause.** A proxy numbers its writes from 1, and a revert takes that counter back. A member stops at the late result, since that echoes a stamp which it has forgotten. Relays and gateways exchange no stamps.

**Fix** (`Proxy.nextID`). A relay or gateway ends each write's ID with 24 bits that it takes from its clock, and believes a result only if the whole ID matches. The new append then ends as unknown.
The ID means nothing to the leader, so no format changes, and a leader of an earlier release serves too. A revert is missed only if the two writes were forwarded at the same nanosecond, modulo 2^23.

The simulator's small limits leave the bits out (`nonce-bits`), since it reverts no relay. Its production settings have them.

**Test.** `TestARevertedRelayTakesNoForgottenResultForANewWrite` failed before, for both kinds of node.

**Cost.** About three bytes in each write that a relay forwards, and in its result.

A reverted relay does not stop, and need not: its log has only committed frames. A replica drops its bundles until they pass the numbers that it has already had, so appends there can end as unknown until it moves to another upstream.

**Review.** An independent review found nothing that takes these IDs for dense or small. A replica only copies them, and the proxy finds a write as its number wraps round
(`TestResultsAreMatchedWhileNumbersWithNoncesWrapRound`). `TestRelaysWithNonces` now runs three scenarios with the bits. It found the same fault in a follower under a leader of an earlier release
([L57](L57-a-reverted-follower.md), [W45](W45-a-reverted-follower-reads.md)) and in the Go client ([L58](../kafka/L58-a-reverted-client.md)). The Kafka and HTTP doors are reverted together with the node that answers them,
so no late answer reaches them but through that. What a node held at the snapshot is [handled twice](W46-a-revert-replays-a-request.md).
