# late-4: an abandoned PUT of a cursor undoes a later move

2027-01-09. Fixed. Found by an independent test of [the dating of calls](b-last-2-the-door-renewed-tickets-without-end.md), on real processes.

**How it shows.** A follower is cut off, and is sent a `PUT` of position 0. The client times out and closes. A consumer moves the cursor to 10, and the follower comes back.
The cursor is then at 0: 3 of 3 rounds. With a `PUT` in place of the move, 0 of 3.

**Cause.** A ticket guards only against moves after it was issued, and the door gets its first once it is back. A move has no ticket, so it overtakes nothing.

**Fix** (`refuseAbandonedRewind` in web/hangup.go). As for [erasures](t-commit-3-an-abandoned-erasure.md), the door uses no ticket that comes after the client's input has ended, and over 150 ms after its request.
To let moves overtake would also cover open connections, but a slow call could then never rewind a busy cursor.

**Tests.** `TestAnAbandonedPutSetsNoCursor`. An independent test of HTTP (t-go-2) paused the follower instead: the move was undone in 8 of 8 rounds, and now in 0 of 8.

**Cost.** A client that half-closes gets 503 if its ticket takes over 150 ms. Other calls are spared that, since what they could undo overtakes them.

## A connection that stays open

Every replica now notes each cursor's first and last move since it rested for a second (`state/precedents.go`), so this holds across elections. A door's set or deletion is overtaken by a first move that is over 150 ms younger, and by any that is 2 s younger still.
`TestADoorsLateCallUndoesNoMoveOfACursor` was marked, and has three more cases.

**Cost.** About 100 bytes of memory for each cursor that has moved, and a lookup for each move. A call that takes over 150 ms gets 503 if its cursor wakes just then.

**The limit.** For 2 s a call can still undo the moves of a cursor that was busy when it came, as docs/guarantees.md says. A client that has given up and one that is waiting send the same bytes, and a distant one must be able to set a busy cursor.

## Since 2027-01-10

The dating that this entry describes has gone. [Late calls are judged by order](../../decisions/writes/late-calls-are-judged-by-order.md), and that entry names the tests that replace these.
