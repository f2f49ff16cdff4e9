# W31: a leader that lacks a tombstone saves the late copy

**How it showed.** It is what the fix of W30, which the simulator found, left open. With the idle time cut to 4 s, a real franz-go had a record saved twice on five replicas that had restarted.

**Cause.** [W30's tombstones](W30-a-late-copy-after-a-purge.md) are in no snapshot. So the copy was still saved if the leader had since loaded its state from one, or had forgotten over 8,192 more rows.
To store them would change the state's format, and any bound on them leaves the second case.

**Fix** (`state/tombstones.go`, `kafka/broker/sightings.go`). The log cannot tell the copy from a late event, but its connection can: a client that has purged sends no batch from before.
A leader knows up to which producer ID it may lack tombstones. If such a producer's batch fits its row, and is dated no later than its user's forgotten ones, the leader answers `Busy` unless the door names
the end of one of the row's last five batches. Offsets are never used again, so that names this very row, however long the request was held up. The door names it if:

- an earlier batch on the connection was saved there, and not as a repeat; or
- the connection is younger than the row, which each replica notes in memory (`state/beginnings.go`); or
- the client has been told `NOT_ENOUGH_REPLICAS` while that row stood, and has sent the batch again on the connection.

No batch fails for good. Java and sarama never start an epoch again, and are not asked. To read the partition back was not built: the original can be anywhere after its date, so each late event would need a search without bound.

**Tests.** `TestALateCopyIsNotSavedByALeaderThatRestartedSinceItsProducerWasForgotten`, `TestOnlyAConnectionThatIsOlderThanAProducersNewRowHasItsLateEventsPutOff` and those in `kafka/broker/purge_test.go` fail without the fix.
In three runs with the real franz-go the copy was refused. Its late events on new connections took 7 to 24 ms. Of 20,000 more, through four broken connections and a killed leader, none failed or was doubled.
Without the second of the three ways they had taken 5 to 25 s, since that client refreshes its metadata before each retry, and may then move to another node.

**Cost.** About 2 MB at each replica, and 128 bytes and the name for each partition of a connection. The first such batch in a partition takes a second trip to the leader on each connection.
The third way remains for a producer that moves to a connection older than its row, or to a node that is behind. Default franz-go then pauses for 5 s at each node that it tries.
No format changes: the door uses two fields that e42393b reads only for number 0.

An independent test of this fix ran seven backdating producers, of five libraries, through kills, freezes and handovers, half the time mixed with e42393b. Of about 155,000 records none was lost or doubled,
and no producer was stuck. Default franz-go once paused for 6.8 s, against 1.7 s in the control.

## What is left

A leader of e42393b has no such rule. A door of e42393b says nothing of its connection, so it sends the same bytes for the copy as for a late event ([below](#earlier-attempts)).
To refuse both would stop every old producer of late events at that node, since no retry would look different. `TestALateCopyIsNotSavedThroughADoorOfTheLastRelease` is expected to fail.

The last two ways rely on a client's waiting for its `ApiVersions`, and for an answer before it sends a batch again on one connection. franz-go does both, and is the only client known to start an epoch again.
For those that do not, see [the late request of W12](W12-late-copy-of-a-renumbered-batch.md#what-is-left).

## Earlier attempts

**Tried: a bound on the request's age.** A batch that its row expects got `Busy`, on which the door hangs up, if its producer may have been forgotten, it was dated no later than
its user's forgotten batches, and its connection was over five minutes old. That needs no new format. It was run against the planner of a restarted leader, not against real clients, and undone:

- It refused a copy from a connection older than the expiry, but saved one from a younger connection. A producer whose answer was lost may retry after its row is gone, and purge only then.
  That copy is as young as the new row. A rule that compares the connection with the row's opening, or with the leader's start, has the same gap, since the copy's connection can be later than either.
- It refused the new late events of any long-lived producer, purged or not. Those of franz-go would cost a hang-up every five minutes, and a batch that the door cannot date counts as old at every try.

**Why no rule on the present state is exact.** Take two logs. In one, producer 1 saved batch B as number 1. In the other, another producer of that user did, and producer 1 sent only number 0. Both rows are forgotten,
and producer 1 starts again at 0. The producers' rows and the bounds on what was forgotten are then equal. B arrives from producer 1 as number 1: it is a copy in the first log, and new in the second.

So a leader that learns nothing from the door must remember more, read the partition back, or fail every batch that is dated no later than its user's forgotten ones. To read back finds nothing once the original is deleted.
The last would fail the late events of producers that never purged. A narrower form of it was [tried on real clients, and undone](W12-late-copy-of-a-renumbered-batch.md#what-is-left).

[Older peers are now refused](../../decisions/operating/no-old-programs.md), which closes the cases that took one.
