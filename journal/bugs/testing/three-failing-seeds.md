# A storm, a starved reader and a wait that the check did not know

2027-01-08. A sweep of fresh seeds at `c50f1fea` left six that failed or never ended. They had three causes, and none lost anything.

## A reader that moved at every flush (9104592, 9105814, 9106529, 9118681)

**How it showed.** Three runs never ended, and one took 130 million events. Their traces end in a million `EndRequest`s a second from one client, to two nodes in turn.

**Cause.** A client takes its list of relays from its source. A follower's said that the relays and edges were enough for all readers, so the client moved to a relay. That relay had heard of fewer, so by its list the follower came first, and
the client moved back. It took each node's *old* list again at every move, so this needed no new message, and happened at every flush. Each move asked all queries again, and each stale answer caused a flush: with two queries, that doubles with every round trip.
Nodes disagree like that for a moment whenever a relay or edge comes or goes near the threshold, so a real cluster could meet it.

**Fix** (`caller/relays.go`). A source's list is taken only if that node has answered a ping since the last list was. A disagreement then costs two moves for each ping. The four seeds take 106,000 to 267,000 events.
To take each list only once was considered. A node sends its list only when that changes, so a client that came back to it would have kept the other's for good.

**Tests.** `TestAReaderDoesNotFlitBetweenNodesThatDisagreeAboutTheRelays` had 101 moves in 100 ms. Its first two forms passed without the fix, because a relay's lag gets an allowance that made the follower look late.

**The bound.** The simulator allowed 200 million events in each wait, and a storm also makes each event slower, so that was never reached. It now fails any second of virtual time that has a million events, and 100 more for each entry of a steady load (`sim/storm.go`).
Without the fix all four seeds get that verdict after 1.1 million events, and can be shrunk.

## A look ahead through a damaged index (9101781)

One disk had dozens of damaged index blocks. A read mended one from the archive, and any turn that uses the archive starts a [replay](../../decisions/reads/replay-read-ahead.md). Its first look covers 352 chunks, and it met all the other damage: 93 requests, one after another, in 1.6 s.
The reader got nothing meanwhile, although its next entries were sound and on the disk.

A look now stops at damage that is not yet known. That is repaired from a peer within milliseconds, and the read goes on by ordinary turns. Its shrunken plan is `TestAReadIsNotHeldUpByDamageFarAheadOfIt`.
Five shorter plans that aimed at it, with 11 to 24 seeds each, passed without the fix, so the test rests on its seed.

## A frame that no follower was sent (9116825)

The leader wrote a frame that no follower's window had room for, and was killed before it heard of the sync. Its checkpoint was damaged, and two others had rebooted. The cluster waited and said why, as [the table of restarts](../../../docs/guarantees.md#restarts) has it:
a lost disk alone may have had the last entry. The product was right. The simulator's operator answers that alarm only if no intact replica has the best log there ever was, and it knew only of frames that had been sent or reported durable.
It now also reads the leader's log. The scenario `unsent-frame-on-a-lost-disk` failed under 2 of 11 seeds before.

## Later: an edge and its relay were cut off together

A change to elections drew another tree for `TestReadersGoOnWhenATenthOfALargeClusterIsCutOff`, whose longest delivery became 2.5 s. The tenth now held a relay and its only edge. Their readers fell back on the relay, and [a crowd](../../decisions/reads/a-crowd-in-trouble.md) does not leave a silent source while edges serve it.
That was still applied, so they waited 1.5 s for the read to time out. A read that has fallen back now starts the search. The longest is 1.2 s, and the p99 fell from 1.5 to 0.66.
