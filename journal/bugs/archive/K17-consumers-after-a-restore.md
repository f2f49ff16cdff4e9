# K17: after a restore, a Kafka consumer went on in another history

2027-01-09. Found by reading the manual, and then shown on three real processes.

**How it showed.** Java's and librdkafka's consumers read 20 records, of which a forced restart lost ten. Of the next 30 they got only 20, with no error. Now they get all 30.

**Cause.** Kafka's clients can notice a truncation (KIP-320). But the door fenced no epoch, and gave the present end for every one.

**Fix.** The state lists each rescue's first term and index. A fetch in an earlier epoch is fenced, so the client gets metadata and asks where its epoch ended. The door answers with the offset of the partition's first batch
from that index on (`broker/epochs.go`). To store every partition's end instead would mean reading all streams' rows at a rescue.

A new cluster also skips 4,096 terms. A dying cluster usually holds elections, so its last epochs would otherwise have been the new one's first.

**Test.** `TestAKafkaConsumerLearnsWhereARestoreCutItsPartition`.

**Cost.** A list in state 6 and in the catalog, and one read for each such question.

**Left.** A client that never asks cannot be told. Rescues by earlier releases are not listed. If the first new records have since been removed, the answer is too high by those.

## 2027-01-10: a client that never asks

[Indexes and offsets now leap](../../decisions/archive/numbers-leap-at-a-rescue.md), so such a client misses no new record, and `TestAKafkaConsumerThatGivesNoEpochDoesNotGoOnInAnotherHistory` passes.

**What is left.** A forced restart keeps the survivor's uncommitted tail, since that was usually acknowledged. If the survivor had been cut off from a later leader, other entries had those numbers.
To drop the tail would lose acknowledged entries in the usual case. The cure seemed to be to append it again beyond the leap, with its clients' numbers. `TestAForcedRestartKeepsNoEntryUnderAnotherOnesIndex` is marked.

## 2027-01-10: moving the tail, an attempt that failed

[The attempt](K17-move-the-tail.patch) cuts the salvage at what the survivor knows to be committed. Its test then appends the tail again, with the client's own numbers, as the new cluster would have.
Nobody was cut off. Six entries were acknowledged, four replicas were lost, and a reader went on from the end that it had reached.

| pause before the disaster | survivors, of 5, with a tail to move | with which the reader got an entry twice |
| --- | --- | --- |
| none | 5 | 5 |
| 10 ms | 4 | 4 |
| 2 s | 0 | 0 |

So under load nearly every forced restart would double acknowledged entries for those who had read them, and their acknowledged indexes would name nothing. I had called this the cure, and it is worse than the fault.

No other rule can do better from that disk. In run A the tail was committed, and its indexes must keep their entries. In run B a later leader, of which the survivor never heard, put others there. The disk is the same in both.
What B costs is small: a reader that goes on passes only entries that were never acknowledged, and misses no new one. Only a look-up of those few indexes gets another entry, and the report names them.
