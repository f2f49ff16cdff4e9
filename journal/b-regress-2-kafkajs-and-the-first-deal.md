# b-regress-2: kafkajs's first offsets on a new cluster can fail

2027-01-09. Open. Traced by an independent test, on real processes. 59dc9c7f has it too.

**How it shows.** Eight kafkajs producers send offsets in transactions on a new, healthy cluster. In one of two runs, and in the one run of 59dc9c7f, a first `sendOffsets` failed with `NOT_COORDINATOR_FOR_GROUP`. No later one did.

**Cause.** The leader has every shard until the cluster has its first group, and then deals them out. So a coordinator moves just after the first clients have found it.
kafkajs means to look again, but its list of such errors says `NOT_COORDINATOR`, which is not its own name for that code. By reading, any other move fails it in the same way.

**A fix,** not tried: deal the shards before the first FindCoordinator for a group is answered. That would leave the other moves.

**Test.** `TestTheFirstGroupsTakeOffsetsWhereKafkaJSWasToldToSendThem`, marked.
