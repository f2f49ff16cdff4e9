# H7: a client goes round the proxies, and never tries the leader

2027-01-05

**How it showed.** `tideline sim --kafka --seed 1443`, at `d3c08e3`: an append was not saved in 3 s. The leader, which was outside the sound majority, threw away two in three of the
bundles that were forwarded to it, and saved all that it was sent directly. One client's append was lost eight times, by four proxies in turn.

**Cause.** The leader had asked for proxies, and a client keeps off such a leader for as long as any other node takes writes. That counted the nodes that it had just left.
The followers would have replaced the leader, but each distrusts it only after losses of its own, and the third did so only after 2.9 s.

**Fix** (`caller/steer.go`, `outOfProxies`). A client tries the leader once it has made no progress for a second, has left every other follower, and has had a write lost by the present one.

**Test.** The script `caller/testdata/out_of_proxies.txt`. Without the fix the client goes back to the first proxy. The seed passes too.

**Cost.** In an overload in which every proxy loses writes, such clients go to the leader until their next success, which sends them back.

**Review.** An independent review read the change and found no fault. The script fails with it undone.
