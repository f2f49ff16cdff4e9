# H31: two outsiders lead in turn, and the client is behind a gateway

2027-01-05. Since [fixed](../../decisions/consensus/wasted-elections.md).

**How it showed.** `tideline sim --rescues --seed 320579`, at `e42393b`. Appends resumed after 5.4 s. Nothing is lost.

**Cause.** The sites are 150 ms apart, all have restarted, and the client reaches only a gateway. Both outsiders lose the results that they send to proxies, and are otherwise sound, so nothing tells them from the rest until they lead.
In that seed the first was elected after 1.3 s, and deposed 1.0 s later. The second took 0.7 s to elect, and 1.0 s to depose. A sound leader followed at 4.4 s, and a new client needs two commits through the gateway, which take 1 s.
[The budget](../../../docs/leadership.md#the-longest-pause) allows for one outsider that leads, and not for two. This joins two misses that were [known apart](../overload/H7-what-is-left.md), and is far likelier than either.

The test's plan gives both outsiders the best logs:

| the plan | seeds that miss promise 5 | the longest pause |
| --- | --- | --- |
| as it is | 79 of 300 | 6.5 s |
| with a round trip of 120 ms | 2 of 200 | not measured |
| with 100 ms | 0 of 200 | 4.6 s |
| with one outsider that loses results | 0 of 200 | 4.7 s |

**What was tried.** In the longest pause the first outsider led twice. A replica remembers only two turns, and a sound candidate that lost had pushed it out (`raft/turns.go`). Holding back every leader that has failed in this stall,
remembered or not, cut the longest pause to 5.9 s, but 78 of 300 still missed. That was undone, since it changes elections and cures nothing.
A cure must take a second off two terms of `Patience` and three elections. A shorter patience would depose sound leaders between distant sites, and was not tried.

**Test.** `TestAppendsResumeThroughAGatewayThoughTwoOutsidersLeadInTurn`, which is expected to fail.
