# H50: a follower that needs one snapshot after another keeps a broken leader

2027-01-05. Since [fixed](../../decisions/consensus/wasted-elections.md).

**How it showed.** `tideline sim --kafka --seed 501588` and `--seed 503009`, at `742bf90`. Appends through the connected majority did not resume within 5 s. Nothing is lost.

**Cause.** The leader goes on committing for some clients, and serves the majority's clients late or not at all. One follower of that majority is behind, and the leader's cache holds only 16 or 28 KiB.
Each snapshot is out of that cache by the time it is installed, so the follower asks for the next: 10 and 17 of them in 5 s. While a follower waits for a snapshot, no other leader could commit with it,
so the leader does not count as replaceable (`survey` in `raft/trust.go`). The other two stood against the leader, and that follower kept refusing their pre-votes.

Given more time, both runs saved the append within about 6 s. But nothing bounds the wait while the log outruns the snapshots. A real cache is thousands of times as large, and is stretched beside a large state.
Several simpler plans that aimed at it, with 24 to 40 seeds each, did not show it. One more, with syncs of 20 ms and a window of 12 KiB, missed promise 5 in 4 of 40 seeds, at `e42393b` too.
It also missed with a large cache, and in the one run that was looked at a sound leader had been committing for over 3 s. So that seems to be [the overload of H7](../overload/H7-what-is-left.md). All 40 saved the append within 20 s.

**Tried, and not kept.** A follower stopped sparing its leader from its second snapshot in a row. The same seed of 150 failed, and the follower still refused every pre-vote, probably because its lag passes for load. Under a load that only a sound leader's other followers keep up with, that could depose one leader after another.

**Test.** `TestABrokenLeaderIsReplacedThoughAFollowerNeedsOneSnapshotAfterAnother`, which is expected to fail.
