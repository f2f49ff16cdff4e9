# Topics' settings are honoured or refused

2027-01-08

**Problem.** An independent trial as a Kafka shop found `retention.ms=1000` accepted, read back as -1, and without effect. The one refusal,
of `cleanup.policy=compact`, stopped Streams, Connect, MirrorMaker and a schema registry. It also came ahead of `TOPIC_ALREADY_EXISTS`.

**Decision.** One table, in `core/topicconfig`, has every setting. The planner validates, so that every protocol gets the same answer and existence is judged first.
What only the door can judge, such as the replication factor, turns the request into a dry run, and is reported only if that succeeds.

| question | chosen | rejected |
| --- | --- | --- |
| `max.message.bytes` above 1 MiB | refuse | To honour it, every door and reader would need another bound on an entry. |
| `max.compaction.lag.ms` | refuse | It is a deadline for cleaning, which people set for erasure, and nothing cleans. |
| `min.insync.replicas` above a majority | refuse | To echo it would promise copies that a commit does not wait for. |
| records with no key | the door's `Check` sets one flag, which travels with the request | A scan on the leader's turn. It remains only for an append of several batches, one for a compacted topic, that has a keyless record somewhere. |

The state counts the topics that screen appends. With none, an append pays one comparison. With any, each batch pays a look-up of its topic. That was not measured.

**Wrong guess.** `strconv.ParseFloat` for `min.cleanable.dirty.ratio`: the core allows no floats, so it is checked as text.

**A mistake.** The simulator's producers asked for a replication factor of 0, which Kafka refuses too. Once it was refused here they produced nothing, and every `--kafka` seed still passed.

`tideline bench` asked for `max.message.bytes` of 20 MiB, for the sake of Apache Kafka. That is now in the settings of the comparison.

**Result.** Kafka 4.4's distributed Connect, MirrorMaker 2, and Streams' count and window jobs each ran once against three replicas, without faults.

**Changed test.** The test of deleting a topic used `cleanup.policy=compact` as its example of a refused setting. It now uses `LogAppendTime`.
