# H68: a former leader forwarded writes that had already waited too long

**How it showed.** `--kafka` 265573599902 broke "a node answers each write that it takes once, and in time", at `5eae501` and `1cf3298`. A write was still
unanswered after 7.7 s, at a node that no longer led, in a healed cluster. Nothing was lost. Found by the simulator.

**Cause.** A leader that is deciding writes puts no limit on the wait in its queue, and this one, with tiny limits and then a full disk, held the write for 5.9 s.
Any other node refuses what has waited 1.8 s, so that the wait and the proxy's timeout add up to less than 5 s. But it looks only twice in each heartbeat.
The node learnt of its successor 13 ms after it stepped down, before its next look, and forwarded its whole queue. Each write then began the proxy's timeout afresh.

**Fix.** A write that is left from the node's time as leader, and has waited longer than a proxy's queue allows, is refused with "not leader" instead of being forwarded
(`waitedTooLongAsLeader` in `internal/core/replica/proxy.go`). Nothing has been done with it, so that answer is true. The checker is unchanged.

**Test.** `TestAFormerLeaderDoesNotAddAProxysTimeoutToALongWait`. Without the fix, 292 of its writes are unanswered after 5 s. The seed passes too.

**Cost.** Clients send those writes again, as they already did whenever the look came first. About one `--kafka` seed in 50 meets the case, and runs differently from there on.
How long a node may hold a write while it still leads has not changed: see [H7](../overload/H7-what-is-left.md).

**Review.** An independent test sent about 24,800 appends with no ID through changes of leader. None was lost, doubled, or refused and yet saved.
