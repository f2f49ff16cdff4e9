# A crowd's metadata requests were hung up on

`TestACrowdThatEachNamesThousandsOfTopicsIsAnswered` found it, under the race detector on a very busy machine: 2 of 300 clients lost their connections. The wrong guess was tickets, but these requests create nothing.

Three such clusters on two cores showed it each time, and a build that logged the reason gave "cannot confirm with a majority". Metadata is linearizable, a replica waits 0.9 s for its majority, and the door hung up at the first refusal.
With processors so scarce, the crowd's own work makes the majority that late. Each client that is hung up on then sends its 3,000 names again.

For a metadata request that names over 1,024 topics, the door now asks the replica up to three times. With three clusters on two cores, 3 of 3 runs failed before, and 0 of 9 after, though the machine's other load varied.
`TestOnlyAMetadataRequestForThousandsOfTopicsOutlastsARefusal` holds the rule.

A longer wait for everyone was not tried, since [a quick hang-up](../../decisions/kafka/kafka-steering.md#nodes-that-are-cut-off) is what moves a client off a bad node. A node that knows that it is cut off still refuses at once.
One that is in touch with a majority and yet cannot confirm now holds such a large request for 2.7 s. After that it still hangs up, so a machine that is starved for so long can still fail the test.

**The crowd's test can still fail.** Under the race detector, on three cores with 30 busy loops and two other clusters, 1 of 300 was hung up on, in a run in which the leader changed. With 12 loops it passed. Each was one run.
The reason was not captured. It may be a third refusal of the catalog, or the door's 30 s of patience. The product was not changed.
A hang-up during an election is what a door should do, so the test now begins again if one was hung up on and the term has changed, as other tests that talk to the leader do. Within one term it still allows none.
