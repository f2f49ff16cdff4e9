# The consumer protocol of KIP-848, and topic IDs

2027-01-08

**The problem.** Kafka plans to make `group.protocol=consumer` the default, and such a consumer could not join a group here. An independent review guessed 2,500 lines. It took under 1,000.
The options were weighed by argument, and only the chosen ones were built.

| question | chosen | against |
| --- | --- | --- |
| What is a topic's ID? | A hash of its name. Offsets go on across a deletion here, so no client needs to tell two topics of one name apart. It costs no state, and topics that nobody created have one. | A number drawn at creation. Finding a topic by its ID would be a look-up, where it is now a listing. But clients that see a new ID fail their buffered records, which they do not do today. |
| Who finds a subscription's topics? | The member's own connection, which hands them to the coordinator with a heartbeat. The user's rights apply by themselves, and a costly pattern runs on that user's workers. | The coordinator, as in Kafka. It would need rights, a budget for patterns, and a copy of the catalog. |
| What is logged? | The whole roster, in the classic one's place, with one write in flight for each group. Silences, quotas and the abort of a loser's transactions needed no new code. | A record for each member, which would write less for groups of thousands. |
| When does a member's epoch rise? | When it gains or gives up a partition. A commit is taken under any epoch since it last gave one up. | At every change to the group, which fails commits and aborts transactions for no reason. |

Members learn of a new topic one by one, up to 5 s apart for a pattern. The first gets all of it and gives up other partitions, so a few move that need not have. That made the first version of a test hang.

A group cannot have members of both protocols at once, so it must be stopped to be switched.

**What has judged it.** A model of four members, with lost answers, lost writes and elections, never has two holders for a partition. In half of the simulator's runs with transactions, its model of Streams uses this protocol.
franz-go's own tests of it pass, but for one that needs `__consumer_offsets`, and so do Kafka's console consumer and group tool, and a static member of librdkafka's through a leader's death.
