# late-3: a clock that is seconds out lets a late call past an election

2027-01-09. Fixed. Found by an independent test of [the dating of calls](b-last-2-the-door-renewed-tickets-without-end.md), on real processes.

**How it shows.** A follower is cut off, and is sent `retention.ms=1000` over HTTP. The client times out and closes, sets -1 at the leader, and appends ten entries. A handover follows, and the follower comes back.
All ten are deleted if the new leader's clock is 5 s ahead, or the old one's is 5 s behind: 3 of 3 rounds each. With right clocks, 0 of 3.

**Cause.** `quietBefore` in state/tickets.go subtracts a date of the old leader's from one of the new leader's. So the last change seems older than the late call.

**Fix.** Each replica notes on its steady clock when it had applied the last such change (`state.NoteApplied`), and a new leader goes by that. That is never before the change was made.
A state from a snapshot or a restart counts as applied when it was loaded. No date is compared, and no format changes.

To refuse every call that spans an election is simpler, but fails many for nothing. A first try watched the state from outside, by date and a count. It could miss a snapshot, and took a loan of the state for a change.

**Cost.** A door's call that began before the new leader's process had loaded its state is refused as overtaken, and must be sent again.

**Test.** `TestALeaderWhoseClockIsAheadLetsNoLateCallThrough`, which was marked.

**Changed test.** The case "only an election" restarted every replica, and required an older call to pass. Only wall clocks could allow that, so it now requires a refusal. `TestAnElectionAloneOvertakesNoCall` requires success across a handover.

## Since 2027-01-10

The dating that this entry describes has gone. [Late calls are judged by order](../../decisions/writes/late-calls-are-judged-by-order.md), and that entry names the tests that replace these.
