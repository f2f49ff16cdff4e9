# The check that a leader steps down never fired

**Current.** The simulator's monitor compared two clocks that have different origins, so its limit was minutes and not 2 s. It now takes the origin off.

2027-01-10

The planted bug `no-check-quorum` needed 531 seeds, and was then caught only by promise 5, on a lossy link. The obvious scenario for it cuts an idle leader off. With the bug that
leader went on leading for 20 s, and the check "a leader that nobody answers steps down" said nothing.

That check allows 2 s and four of the longest round trips that the leader has seen. The monitor worked a round trip out as the machine's clock less the echo in a peer status.
But a replica counts its time from its own start, and the machine's clock had read 85 s by then. So the round trip was 85 s, and the limit was 5 minutes and 44 s.
The same figure is meant to cap the round trip that a replica claims, which shortens the wait that a better log is owed. That cap did nothing either.

The monitor now learns the origin from the time in each peer status that the replica sends. `idle-leader-is-cut-off` catches the bug in its first seed, by the right check.
With both checks alive again, 400 seeds of `--rescues`, 150 plain ones and the first seed of every scenario pass, so no fault of the product is known to have hidden there.

The first guesses were that the monitor saw no members in the leader's status, and that something else made the leader step down. Printing the limit settled it.
