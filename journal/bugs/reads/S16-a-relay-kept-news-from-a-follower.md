# S16: a relay's key kept a full follower from hearing what it may drop

2027-01-05

**How it showed.** In a review of [S13](../storage/S13-a-pinned-snapshot.md). A follower was full, and within the leader's cache. A relay asked for a snapshot again and again. The archive was mended, and 90 s later the follower was still full.

**Cause.** S13's fix frees a snapshot only once it has left the cache. A full follower needs one that is newer than its own log, and in a quiet log the cache never turns over.

**Fix** (`sendSnapshots`). A snapshot that only relays can use gives way after 20 s, if a replica wants a newer one.

**Test.** `TestARelaysKeyKeepsNoNewsFromAFullFollower` fails without it.

**Cost.** A relay's transfer that has taken over 20 s starts again in that case.

**What is left.** One relay can still keep a newer snapshot from another that is full, until the cache turns over. If that gave way too, a stolen key could restart every slow relay's transfer for ever.
`TestARelaysKeyKeepsNoNewsFromAFullRelay` is expected to fail.

**Review.** An independent review wrote that test, and found no way for a relay to hold up a replica for longer than the 20 s.

## Two snapshots

2027-01-08. After its 20 s, a snapshot that only relays use is now set aside for them, and a new one is taken for whoever needs it. Relays keep to the older while it serves them, so a thief restarts no such transfer, and neither does a replica.
`TestARelaysKeyKeepsNoNewsFromAFullRelay` is an ordinary test. The cost is a second snapshot's memory, only in that case. With both in use, a thief can still restart relays' transfers of the newer one every 20 s.

## One place for each key

2027-01-09. That last case was reproduced in lockstep: a slow relay was sent three snapshots in 75 s. Up to three are now set aside, each only for the relays that were receiving it. A relay that asks for a newer one loses its claim on the older,
so one key holds one place. `TestARelaysKeyRestartsNoOtherRelaysSnapshot` fails without it.

To double a relay's patience at each restart was considered first. But a thief looks just like a slow relay, and would have used that to keep news from a full one.

The cost is the memory of up to four snapshots in place of two, only while so many relays each take over 20 s. If the three places are taken, a further relay can be restarted until one of their transfers ends.
