# H65: a leader held more frames for slow peers than P113 allows

**How it showed.** With a follower and a relay on links of 20 Mbit/s, and appends of 4 MB, the leader's heap had 225 MiB of frames where 192 are promised. Nothing was lost.
Found by an independent test of the promises.

**Cause.** Only the log's cache was bounded. The link to a slow peer holds about a window of frames, 16 MiB, until they are written. Those stayed in memory after the cache had dropped them.

**Fix.** The mesh counts the frames that its links hold and the cache does not, each once (`internal/server/peer/unsent.go`). The host tells the replica at each turn, and the cache
stretches by that much less. The simulator has no such links and reports nothing, so its runs are as they were.

**Test.** `TestEvictedFramesAreCountedOnceUntilTheirLinksLetGo` and `TestFramesThatWaitForSlowPeersCountTowardsTheBound`. The line of the host that joins them is checked only on real processes, by the case above.

**Cost.** While one peer has fallen out of the cache, another that lags has that much less before it needs a snapshot. A few words are noted for each frame that is sent.

## What is left

The cache never goes below its usual 64 MiB, so it can make up for 128 MiB: eight windows, or fewer with large frames. More slow peers than that, each stuck at another place in the log,
still pass the bound by a window each. That is by reading: `TestFramesThatWaitForManySlowPeersAreBounded` gives the replica such a count, and is expected to fail.
To shrink the cache further would let slow relays force healthy followers into snapshots. A fix would close the links that hold the oldest frames. It has not been tried.
The count is also one turn late, so the frames of one turn can pass the bound until the next.
