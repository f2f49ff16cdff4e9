# H8: default franz-go waited out a frozen leader

**How it showed.** `TestDefaultFranzGoLeavesAFrozenReplica` once paused for 8.3 s, with the first replica frozen and the clients new.
That run left no client log, so its cause is inferred from the figure and from the runs below.

**Cause.** After each broken connection franz-go tries the same broker again, after 0.25, 0.5, 1, 2 and 4 s, and it reloads no
metadata that is under 5 s old. The watchdog already passed new connections to another replica, but only to one that was ready, and
none is during an election. It reset them at once instead. So whenever a frozen leader's successor was late, as on a machine whose
disk or processors are busy, each try doubled the back-off, and the client came back long after the new leader. The fifth try falls
at about 5.3 s and the sixth at 8 to 10 s. With a prompt election the path is never taken: 160 producers of all ages paused for at most 1.8 s.

**Fix.** While any other replica answers that it is not ready, the watchdog holds the connection, for up to 2 s, and passes it on as
soon as one is. The limit is for a client that could reach a majority when the watchdog cannot. If no replica answers at all, the reset is
still immediate. Waiting connections share their questions, so each replica is asked at most 20 times a second. TLS takes the same path.

The leader was frozen under 36 new producers and 36 new consumers, and slow syncs delayed the election:

| the first client went on after | the last, before | the last, now |
| --- | --- | --- |
| 2.5 s | 5.0 s | 2.8 s |
| about 3 s | 5.6 s | 3.1 s |
| 3.3 s | 5.4 s | 4.9 s |

**What is left.** In the last row, producers on healthy nodes were told `NOT_LEADER_OR_FOLLOWER` after 3.3 s without a leader, and
then waited until their metadata was 5 s old. A leader hint would spare them that. But it would also keep them, with a growing
back-off, on a node that is cut off and cannot know it, so none is sent.

**Test.** `TestANewConnectionIsHeldThroughAnElection`, which gets a reset without the fix, and `TestANewConnectionIsNotHeldForEver`.

**Cost.** A client of a frozen replica whose watchdog can reach only a minority is turned away 2 s later.

**Review.** It found two remainders.

- H8a: a connection that is accepted and not yet shared when the process freezes. That is [fixed](../kafka/H8a-accepted-at-a-freeze.md).
- H8b: default franz-go, after a death just after a refresh, or with a silent host and no balancer. See [its own page](../kafka/H8b-default-clients.md).

The tests of holding a connection depended on an answer within 0.7 s, while every other package's tests run. They now set that limit themselves.
