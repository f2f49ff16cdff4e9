# b-regress-2: kafkajs's first offsets on a new cluster can fail

2027-01-09. Traced by an independent test, on real processes. 59dc9c7f has it too.

**How it shows.** Eight kafkajs producers send offsets in transactions on a new, healthy cluster. In one of two runs, and in the one run of 59dc9c7f, a first `sendOffsets` failed with `NOT_COORDINATOR_FOR_GROUP`. No later one did.

**Cause.** The leader has every shard until the cluster has its first group, and then deals them out. So a coordinator moves just after the first clients have found it.
kafkajs means to look again, but its list of such errors says `NOT_COORDINATOR`, which is not its own name for that code. By reading, any other move fails it in the same way.

**Fix.** Until a deal has named nodes, a door that is asked for a group's coordinator sends an empty `ShardsRequest`, and waits for up to 0.8 s. The leader logs that once, as an empty deal, and its coordinator then deals.
The first deal includes a replica that has been fit for less than 5 s, or a late starter would soon move the groups again. A coordinator that has seen no deal makes a linearizable read before it turns a client away, since the client can be quicker than its next look.

| option (by reasoning) | why not |
| --- | --- |
| Deal as the cluster starts | A cluster with no groups would log a deal whenever a replica went or returned. |
| The door makes the deal | Only the leader knows who keeps up, and a relay is not trusted to choose. |

**Tests.** `TestTheFirstGroupsTakeOffsetsWhereKafkaJSWasToldToSendThem`, and `TestADoorsWishForDealsReplacesNoDeal`.

**Cost.** A cluster's first such question waits for two commits and a tick of 50 ms. Any relay, and any user with a right to a group, can cause that one deal.

**Still open** for a move when a replica goes or returns: `TestAGroupThatHasMovedTakesOffsetsWhereKafkaJSWasToldToSendThem`, marked. Only the coordinator knows who holds the partitions, so the old one would have to pass the request on. Coordinators have no link for that.

**Also open on a starved machine.** Under the race detector, with three copies of the tests on two cores, the first group moved in 1 run of 12. A door that has waited its 0.8 s names the leader,
and a replica that lags for a second loses its shards. The first test had counted on neither happening. It now takes a move for this known bug only if the door took that long over that group, or there was a third deal.
Any other move fails it, as every run did before the fix.
