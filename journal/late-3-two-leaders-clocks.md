# late-3: a clock that is seconds out lets a late call past an election

2027-01-09. Open. Found by an independent test of [the dating of calls](b-last-2-the-door-renewed-tickets-without-end.md), on real processes.

**How it shows.** A follower is cut off, and is sent `retention.ms=1000` over HTTP. The client times out and closes, sets -1 at the leader, and appends ten entries. A handover follows, and the follower comes back.
All ten are deleted if the new leader's clock is 5 s ahead, or the old one's is 5 s behind: 3 of 3 rounds each. With right clocks, 0 of 3.

**Cause.** `quietBefore` in state/tickets.go subtracts a date of the old leader's from one of the new leader's. So the last change seems older than the late call.

**Proposed fix,** untried. Each replica notes on its steady clock when it last applied such a change, and a new leader goes by that. To do without `quietBefore` is simpler, but refuses every call that spans an election.

**Test.** `TestALeaderWhoseClockIsAheadLetsNoLateCallThrough`, marked.
