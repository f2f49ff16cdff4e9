# S12: a leader with a short disk leads again (open)

**How it showed.** A review found that such a leader, if it is elected again, goes on refusing a user although a majority has room.

**Cause.** It hands over at most once in ten minutes, and knows nothing of the others' room.

**Fix.** Not tried. Replicas would have to tell each other their room, which changes the protocol.

**Test.** `TestALeaderWithTheSmallestDiskMakesWayAgain` is expected to fail.

[S10](S10-shares-of-the-disk.md#what-is-left) has more.
