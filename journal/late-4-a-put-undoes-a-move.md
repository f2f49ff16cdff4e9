# late-4: an abandoned PUT of a cursor undoes a later move

2027-01-09. Open. Found by an independent test of [the dating of calls](b-last-2-the-door-renewed-tickets-without-end.md), on real processes.

**How it shows.** A follower is cut off, and is sent a `PUT` of position 0. The client times out and closes. A consumer moves the cursor to 10, and the follower comes back.
The cursor is then at 0: 3 of 3 rounds. With a `PUT` in place of the move, 0 of 3.

**Cause.** A ticket guards only against moves after it was issued, and the door gets its first once it is back. A move has no ticket, so it overtakes nothing.

**Proposed fix,** untried. As for [erasures](t-commit-3-an-abandoned-erasure.md), use no ticket that comes after the client's input has ended, and over 150 ms after its request.
To let moves overtake would also cover open connections, but a slow call could then never rewind a busy cursor.

**Test.** `TestADoorsLateCallUndoesNoMoveOfACursor`, marked. It shows the leader's part, so a fix in the door needs another.
