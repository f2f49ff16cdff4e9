# K13: a commit that was retried after its ID had expired was called failed

The manual admitted it, and the simulator excused it.

**Cause.** The outcome is in the ID's row, which went after a week, or after five minutes if its user was short of quota.

| idea | verdict |
| --- | --- |
| Answer "unknown" | The door says that by codes which clients retry. This answer would never change, so a Flink job would never get past its recovery. |
| Keep every row on disk for ever, as named client IDs are | Flink can take a new ID for each checkpoint and subtask. A large job would use up the room for streams within months. |
| **Shelve the row, as Kafka's producers are** | Chosen. |

**Fix.** An idle row moves to the shelf whole, and any write that names its ID loads it first. So its producer simply goes on, with its sequence numbers. A row that slept through a rescue gets its new producer as it is loaded.

**Tests.** `TestACommitIsNotCalledFailedOnceItsIDHasExpired`, `TestARescueFencesAShelvedIDsProducer` and `TestAFullShelfGivesUpOldTransactionalIDs`. The simulator's excuse now holds only in runs whose shelf is absent or tiny.

**Cost.** Two counts in the summary. Once any ID is shelved, each new one needs a search of the files. The row's encoding is now also in files that have no version.

## Still open

The shelf is bounded. A row that has been idle for a week goes once its user has half of its room there, which is about 1.9 GB by default. With no room at all it goes as it used to. `TestACommitIsNotCalledFailedThoughTheShelfIsFull` shows that.
The retry gets `INVALID_PRODUCER_ID_MAPPING`, as in Kafka. Bounded storage cannot keep every outcome, and the protocol has no final "unknown" that clients tell from a failure.
