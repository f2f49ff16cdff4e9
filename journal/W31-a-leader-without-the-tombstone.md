# W31: a leader that lacks a tombstone saves the late copy

Open. `TestALateCopyIsNotSavedByALeaderThatRestartedSinceItsProducerWasForgotten` shows it.

**Cause.** [W30's tombstones](W30-a-late-copy-after-a-purge.md) are in no snapshot. So the copy is still saved if the leader has since loaded its state from one, or has forgotten over 8,192 more rows.
To store them would change the state's format, and any bound on them leaves the second case.

**Tried: a bound on the request's age.** A batch that its row expects got `Busy`, on which the door hangs up, if its producer may have been forgotten, it was dated no later than
its user's forgotten batches, and its connection was over five minutes old. That needs no new format. It was run against the planner of a restarted leader, not against real clients, and undone:

- It refused a copy from a connection older than the expiry, but saved one from a younger connection. A producer whose answer was lost may retry after its row is gone, and purge only then.
  That copy is as young as the new row. A rule that compares the connection with the row's opening, or with the leader's start, has the same gap, since the copy's connection can be later than either.
- It refused the new late events of any long-lived producer, purged or not. Those of franz-go would cost a hang-up every five minutes, and a batch that the door cannot date counts as old at every try.

**Why no rule on the present state is exact.** Take two logs. In one, producer 1 saved batch B as number 1. In the other, another producer of that user did, and producer 1 sent only number 0. Both rows are forgotten,
and producer 1 starts again at 0. The producers' rows and the bounds on what was forgotten are then equal. B arrives from producer 1 as number 1: it is a copy in the first log, and new in the second.

So a leader must remember more, read the partition back, or fail every batch that is dated no later than its user's forgotten ones. To read back was not tried, and finds nothing once the original is deleted.
The last would fail the late events of producers that never purged. A narrower form of it was [tried on real clients, and undone](W12-late-copy-of-a-renumbered-batch.md#what-is-left).
