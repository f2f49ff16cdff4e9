# t-changed-2: one append bound a group's shards to different streams

2027-01-09. Found by an independent test of [moves that bind](t-go-8-a-refused-append-binds.md), on real processes. That change brought it, and no release had it.

**How it showed.** Two shards were read with different prefixes, and both moves were sent in one HTTP append. It was saved. Each shard had passed the other prefix's entries, and no worker could have both.

**Cause.** Each move was checked against the cursors as they were before the append.

**Fix.** `checkBinding` takes the append's earlier moves as made, so it is refused whole. No other request binds two cursors.

**Test.** `TestOneAppendBindsAGroupsShardsToTheSameStreams`.

**Cost.** A pass over the earlier moves for each shard. There are at most 64 of either.
