# t-kafka-5 and t-kafka-6: large transactions on disks with little room

An independent test with stock clients found both, each in 4 runs of 4.

**t-kafka-5.** Transactions of 100 to 150 MB stopped all appends, on disks with under about twice that to spare. Staged batches are in the state, and so in both checkpoints, whose reserve is only an eighth of the last one.
With no checkpoint no segment is dropped. The state could not shrink, since neither an abort nor a timeout was logged on full disks.

**t-kafka-6.** The disks filled while a commit of 100 MB was being published. Until there was room, `read_committed` had 500 credits and 56 of their debits. The decision took no account of the second copy that publishing writes.

## The fix

- Each replica reports how many files its disk would hold once both checkpoints have grown to its state's size. The figure that users' shares go by would not do, since it says "many" while retention keeps up.
- A large transaction's batches, and its decision, need room by that figure on a majority for all of it, and for those already decided. To refuse only the commit would be too late for Flink, which has by then completed its checkpoint.
- While what is left to publish needs all the room, other appends find the disks full. A piece is not held to its user's share.
- An abort, a timeout or a new producer that drops staged records may use the reserve. To keep to the open segment, as groups do, was tried first: the last batch had often filled that.

**Tests.** `TestATransactionEndsOnFullDisksAndSoFreesThem` and `TestALargeTransactionIsNeitherStagedNorDecidedBeyondTheRoomToPublishIt`. The first replaces a marked test that asked the planner alone.

| disk, `retain_mb`, transactions in MB | before | now, once each |
| --- | --- | --- |
| 200, 32, 100; 480, 256, 150 | the second or third stopped the log | the first is refused, and appends go on |
| 1,000, 640, 150 | the log stopped | the second is refused, and appends go on |
| 200, 32, 60 of 5 | all commit | all commit |
| 180, none, 100 | half published | refused while it is staged |
| 280, none, 100 | committed | **refused while it is staged** |
| 900, none, 100 | committed | committed, as on 500 |

**Cost.** The rule counts on no segment being dropped, and on both checkpoints being written. So it refuses some transactions that would have got by, as in the fifth row. Only the refusal's message says why, and `status` does not. A peer's status has one more field.

## The room is allocated

At first it was only counted. When other files took it at the decision, 3 of 40 records were published, and the rest waited for room.

Every replica has the staged batches in its state, so none needs to be asked. While open transactions together weigh over 8 MiB, each allocates segments ahead for their bytes and a quarter more,
unless its checkpoints need that room. To fail at that does not make its disk full. The leader decides a commit only once a majority has allocated enough, and until then the door waits and asks again. No message or format changed.

**Tests.** `TestFullDisksLeaveNoCommitHalfDone` now fills three replicas' disks. It replaces a marked test that told the planner that there was no room, and required a piece anyway, which no fix could pass.
`TestALargeTransactionIsDecidedOnlyOnceItsRoomIsAllocated` has the planner's half.
On three real replicas with librdkafka, disks that were filled just before a commit of 100 MB left 81 and 90 of 1,000 records readable. Now all were, in 2 runs of 2.

**Cost.** Up to 320 MiB for each transaction is allocated earlier than before. After an abort it stays allocated until the log has grown into it. A commit may wait for one more file.

## Still open

A quarter more does not cover the unused ends of files when batches are over a fifth of a segment. That takes a `segment_mb` below the default. The first form of the test had such batches, and got 39 of 40 records:
it is now `TestFullDisksLeaveNoCommitHalfDoneThoughItsBatchesWasteTheEndsOfFiles`. To allocate twice as much would cover it, and would refuse more transactions on every cluster.
The rest also waits if the majority that had the room is lost.

## A regression: silence was taken for a full disk

The simulator found it in 3 of 600 seeds with `--kafka`: "replica 5 says that disks are full, and none has been". The leader counted a peer that was out of touch, or had yet to measure its disk, as having no room. In a partition it then refused a large transaction as full, and every other append too while one was being published.

The room is now unknown until a majority has reported it. A large transaction then gets `Busy`, and other appends are not held back, since no more than the uncommitted window can be added without a majority. `TestRoomThatIsNotKnownIsNotCalledFull` has the planner's half.

The first cure missed members that are in touch and do not count yet, as after reboots. `quorumValue` gives those 0, which passed for no room. Seed 356 with `--kafka` showed it.

## 2027-01-10: a wait, and no longer a wrong answer

Full disks can still stop the publishing in those two ways, but [readers now see none of it](K15-part-of-a-large-transaction.md) until there is room for the rest.
