# H5: commits that outlast a proxy

2027-01-05

**How it showed.** With 700 ms syncs on all five disks and Kafka producers running, commits took 6 to 7 s, and a Go client's append had no success in 100 s.

**Cause.** A proxy must answer within five seconds, so it gives a write up after 4.6 s. The client sent it again through a proxy, where it needed another commit, and so on.
The leader would have waited, but it looked no faster, or the client avoided it.

**Fix.** When the disks alone may make a commit that long, the proxy's "unknown" carries `CommitTime`. The client then moves to the leader, and stays while that answers pings and reports
a latency of a second or more. No timeout changed.

**Test.** `TestAnAppendIsSavedThoughEveryCommitOutlastsAProxysPatience`. Without the fix 7 of 8 seeds had no success in 60 s, and with it 0 of 16.
On real processes the 100 s were not reproduced: at 700 ms, with a lighter load, an append took 10 s before and 11 s after. At 1.2 s, four of five new clients took 41 s before and 23 s after. Those are single runs.

**Cost.** The first try is still wasted. While the disks are that slow, such clients write to the leader even if it has asked them to use proxies. No format changed.

## A client that cannot reach the leader

That includes every HTTP client at another node. It still had no success in 60 s, in all of 24 seeds.

**Cause.** A retry was decided like a new write, so its answer waited for a whole commit of other clients' writes, although its original had long been saved.

**Fix.** A replica whose own state has the answer now treats the request as a linearizable read, which waits for no queue and no disk (`replica/recalls.go`). That covers a retry of a saved append, and the question
of a named ID's last number. A new ID needs a commit, but any will do: the proxy keeps those that came too late, and hands each out once, to the same user (`proxy/late_ids.go`).
To answer from the state at once, as for Kafka, was tried first. The simulator rightly refused that, since the ID may have been retired.

**Tests.** `TestAClientThatReachesOnlyProxiesOutlastsSlowCommits` (now none of the 24 fails), `TestOnlyATrueAndCurrentRetryIsCalledSaved` and `TestALateIDGoesToOneRequestOfItsOwnUser`.

**Cost.** A look-up for each append while commits are that slow. Requests that wait for such a read may take a quarter of the queue's limit again. If the read is overdue they go the usual way, 0.6 s late.

**Still open.** An append with no number cannot be sent again, so it ends as unknown (`TestAnUnnumberedAppendOutlastsASlowCommit`). So may an operator's request, or the retirement of an ID.
A cure would have a proxy wait for over five seconds. It cannot tell a slow commit from a bundle or a result that was lost, so a lost one would then hold its client for as long, and
break the bound on a proxy's answer that the simulator checks. Any longer bound is passed by slower disks. "Unknown" is true, so it stays.

## Review

An independent review read the new path for a false "saved", a wrong index, other contents, another user's ID and an ID given twice, and found none. The digests are compared as on the leader, after the read, and rights are judged at the door first.
Of 499 fresh ordinary seeds, 31 answered a retry or a question this way. None handed out a late ID, so only the plans in `sim/slow_disks_test.go` drive that.

**Relays and gateways were not helped.** A relay is not told how slow the replicas' disks are, and a gateway has no state. A client that reached only one had no success in 60 s, in all of 24 runs.
A replica now does the same for what a relay forwards, while commits outlast proxies. None of those 24 fails (`TestAClientThatReachesOnlyARelayOutlastsSlowCommits`).

That alone left a gap. A relay gives up after 2.4 s and a follower after 4.6 s, and between the two nobody kept a late ID: with syncs of 350 ms, 2 of 48 runs got none. A replica now keeps an ID that is too late for the relay,
and tells that "unknown" (`TestAClientGetsAnIDThroughARelayThatGivesUpBeforeItsUpstream`). None of 672 runs fails, with syncs from 250 to 1,500 ms. A relay whose own disk is slow would have waited longer, and now asks again.

**A cost that was not listed.** While commits are that slow, a named ID's last number leaves out what the leader has placed but not committed. That is linearizable, and `LastSequence` warns of it. But a writer that restarts at once
is likelier to meet its predecessor's last append, and be refused with a conflict.

**A second review,** of the part for relays, found no false "saved" and no ID given twice. A relay's writes are judged by its vouchers before this path, their digests are computed again, and a late ID goes only to its own user.
It found one fault. A request that waited here in vain went to the queue with no check of its size. So a request for an ID, padded to 16 MB, got past the limit that makes a write fit in a frame and in a forwarded message.
It is now refused as too large (`TestALateIDLetsNoOversizedRequestIn`, which failed before).

## An append with no number waits

2027-01-08. The objection above was that a lost write would hold its client for long. But "unknown" is of use only to a client that can try again. So while a majority's disks make commits longer than the timeout, an append with no client ID now waits for four of their flushes, and at most a minute (`Expire` in `proxy/results.go`).
Other writes are answered as before, and it is given up as soon as the disks recover. `TestAnUnnumberedAppendOutlastsASlowCommit` is an ordinary test. Kafka's producers retry, and are left as they were. So the simulator's bound is unchanged: its Go writers all number their appends, and it does not reach this path.

## Other writes

2027-01-09. A node now answers a retry from its state, by the same path, if it has that ticket's [receipt](../../decisions/writes/tickets.md), or if the ID to be retired is (`state.HoldsErrand`). No proxy waits longer.
The tests are `TestARetryOfAnErrandThatIsDoneDoesNotWaitBehindOtherWrites` and `TestTheStateShowsARetirementOnlyOnceItIsApplied`. It was not tried on real slow disks.
A change of members, a `give-up` and a trim leave no receipt, and a refusal waits for its round. Those can still end as unknown.
