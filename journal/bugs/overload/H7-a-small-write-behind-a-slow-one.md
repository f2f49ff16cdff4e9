# H7: a small write was given up while a slow one crossed

2027-01-05

**How it showed.** On links that were all slow, the last step of `TestAnAppendThatTakesSecondsToSendDeposesNobody` missed its 5 s in 2 of 401 seeds.

**Cause.** Nothing commits while a large frame takes 3 s to reach the followers. Each proxy answered "unknown" after 0.6 s, and then ignored the leader's result.
So the write was saved in time, but its client was not told. It went on from proxy to proxy, and waited behind the large append's retries at each.

**Fix.** A proxy keeps a write for as long as it may (4.6 s with its queue) while a slow message is under way, its own links have been found no faster, and the leader's
commit position stands still short of its log's end. No other route could do better then. It keeps it for one timeout more, since the results come just after the transfer.

**Tests.** `TestAWriteWaitsWithEveryOtherCommitButIsAnsweredWithinFiveSeconds`, and the first test, which is unchanged but for two more seeds.

**Cost.** A write that is lost during such a transfer is answered "unknown" up to 4 s later.

**What is left.** 1 of 1,501 seeds still misses (`TestASmallAppendDoesNotWaitBehindTheRetriesOfALargeOne`). The large append's client has sent it to every node, and the small one
is behind a copy on each proxy's link. The simulator overstates that. Its replicas do not send `Arriving` while a client's request trickles in, as real ones do. So its clients send a large append to more nodes than real ones would.
