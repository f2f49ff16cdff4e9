# S13: a relay's key keeps an old snapshot in place

**How it showed.** An independent review of [H24](H1-full-disks.md#h24-a-full-relay) played a relay that asks every replica, ten times a second, for a snapshot that reaches position 1.
A replica that came back from behind the caches was sent nothing for as long as that went on. It caught up afterwards.

**Cause.** A node has one snapshot for all who want one, and keeps it while it is of use to any of them. Before H24's fix the node itself said how far a relay's must reach.
With it the relay said so, and an old snapshot always met a low enough request.

**Fix.** A relay's snapshot must also reach the start of the cache, as for a relay that is behind.

**Test.** `TestARelaysKeyKeepsNoSnapshotFromAReplica` fails without that.

**Cost.** A full relay's transfer starts again if the whole cache turns over before it ends.

**Review.** An independent review found that a snapshot within the cache could still be pinned: [S16](../reads/S16-a-relay-kept-news-from-a-follower.md). That fix would have hidden this one from its test, which now allows 5 s, and fails without it.
