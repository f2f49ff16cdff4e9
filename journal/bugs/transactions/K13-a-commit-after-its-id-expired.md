# K13: a commit that was retried after its ID had expired was called failed

**Current.** An ID lasts its week and remembers 64 outcomes, and beyond those a retried commit is told that nobody knows.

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

## 2027-01-10: K13 and K72, by saying so

The protocol does have a final "unknown": `UNKNOWN_SERVER_ERROR`, which the door already gives a batch that no retry can settle. K72 is the same fault without any expiry, since the row kept one outcome.

| option | verdict |
| --- | --- |
| Answer "unknown" for every producer but the last | A zombie would no longer learn that it is fenced, and Flink, which reuses IDs if it pools them, could not recover. |
| A list of the last 16 producers and their outcomes | Some 150 bytes in every row, and KIP-890 uses an epoch for each transaction. |
| **One bit for each of the last 64 epochs** | Chosen. Epochs are consecutive, so the distance from the present one finds the bit. It takes 3 to 12 bytes. |

A set bit gives success, a clear one "fenced", and anything older "unknown", as does an ID that has been forgotten. Flink cannot pass over that answer. With pooled IDs it could meet it by resuming from a savepoint that is dozens of checkpoints old.

The bits are kept only after a new form of the initialising command. Otherwise a replica that replayed an old log would have them, one that loaded an old checkpoint would not, and their states in the archive would differ.

Remembering longer opened a hole of its own. With one epoch for many transactions, a fenced producer that ignores the refusal of its next transaction and commits would be told of its last one's success. A connection on which that refusal was given now says "fenced" to the commit too.

**Left.** A producer from before a rescue keeps [the answers that Flink needs there](operator-3-half-a-transaction-after-a-restore.md), so the retry of a commit that the rescue kept can still be called fenced.

**The quota.** An ID that finds no room on the shelf now stays in memory for its week, and [new ones are refused](../writes/K11-a-forgotten-key.md).

**Tests.** `TestACommitIsNotCalledFailedThoughItsIDHasAnotherProducer`, `TestACommitIsNotCalledFailedThoughTheShelfIsFull` and `TestAFullShelfRefusesNewTransactionalIDsAndForgetsNoneEarly`.
The simulator no longer excuses a commit that is called failed and is in the log. `fenced-commit-recalled` is planted.

## 2027-01-10: a commit that a rescue kept

An independent test killed a replica while it published two commits of 50 MB, and forced a restart. The new cluster published both whole, and told both librdkafka producers that they were fenced.

| option | verdict |
| --- | --- |
| Answer success | With one epoch for many transactions, the retry may be for a later one that the rescue lost. |
| Answer "unknown" to everyone | Flink repeats its checkpoint's commits, and could never start. |
| **Answer "unknown" to every library but Java's** | Chosen. The leader marks the refusal, and the door, which knows the library, chooses the code. |

**Left.** Nothing tells Flink from another Java program, so those can still be called fenced.

**Tests.** `TestARescuedLogSaysThatAFencedCommitMayHaveBeenKept` and `TestOnlyJavaIsToldThatACommitWhichARescueMayHaveKeptIsFenced`.
