# The leader chooses the byte position, and that is the Raft index

2027-01-04

## The problem

The disk format and the core's interface had to carry snapshots, repair, an archive and 150,000 appends a second
without a rewrite. Each of those needs to name a piece of the log across machines.

These options were weighed on paper, by counting mechanisms. Only the chosen one was built, so the numbers here are
arithmetic and not measurements.

## Options

1. **One Raft entry per append, and each replica lays out its own files.** The usual design. Raft's bookkeeping runs
   150,000 times a second. Every replica needs a map from index to file offset, which grows with the log. No two
   replicas' files match, so repair works entry by entry, and an archived segment belongs to whoever uploaded it.
2. **One Raft entry per batch, still with local layout.** Fixes the first cost and none of the others.
3. **One Raft entry per batch, placed by the leader.** A frame says which segment and byte it starts at. Every replica
   and the archive then hold the same frames at the same places.

## Why the third

Once the leader picks the position, the position can be the index: it rises, and (term, position) names one frame just
as (term, index) does. That removed more than expected.

- No map from index to offset exists anywhere.
- A gap, a damaged frame and an unverified copy are all a range of positions, mended by one piece of code.
- The list of where each term began says whether any frame, found on any disk or in the archive, belongs to the log. A
  first sketch chained checksums from frame to frame instead. It could not judge a frame that was valid but stale
  without reading on until some later frame confirmed it.
- An index of streams can point at positions and be stored in the log itself ([stream-index.md](../reads/stream-index.md)).

## What it costs

A frame must start on a block boundary, or a write would touch a block that is already synced. So each frame is padded
to 4 KiB: on average 2 KiB, or under 3% at 2,000 frames and 150 MB a second. A lone client that waits for each reply
pays a whole block per append. We accepted that, as such a client writes only a few megabytes a second.

Whether a write was torn or damaged is a local fact, so it cannot be in the shared bytes. Each slot therefore starts with
a 24-byte local stamp outside the frame's checksum. Segments are the same on all replicas except for those stamps.

## The leader replicates from memory only

Plain Raft has the leader read old entries from disk for a slow follower. That is a second way to send frames, it loads
the leader just when a replica is missing, and a stale block would be sent on as if committed. The design already needs
"join first, fill in later" for promise 5, so any follower behind the cache takes that path, even after a lag of one
second. The price is a copy of the state for each such join.
