# Storage stays with ordering

**Current.** One leader orders each append, and every voter stores it. Removal was made to keep up instead.

2027-01-10. An independent study of 122d1224 compared four next steps in scale. Its rates are arithmetic from measured costs, and its line counts are guesses. Only the first was built.

An append of 1 KB is 1,203 bytes of log, of which 109 are not its batch. The leader's serial stage takes 0.63 µs for a small append, so no design in which one leader decides each passes about 1.1 million a second.

| step | appends a second on links of 400 MB/s | on 25 Gbit/s | lines | risk |
| --- | --- | --- | --- | --- |
| **Make removal keep up** | 247,000 | 280,000 to 750,000 | 4,500 | One stage can lose data. |
| Storage shards, with a log of references | 550,000, with some 16 more machines | 1.1 million | 20,000 to 25,000 | A second kind of failover, and new rescues. |
| Three copies of five, or coded ones | 390,000 or 640,000, but 247,000 with two down | at most as shards | 10,000 to 14,000 | It is in Raft itself. |
| Many logs | 247,000 for each five machines | no limit | 8,000 to 12,000 | No append or transaction spans two. |

Shards would gain 1.5 to 4 times, for which no user was found. A frame's position is its Raft index and every pointer's address, so about 100 files assume that a frame holds its bytes.
Meanwhile the log could not get rid of even the reference load: see [the pipeline](../removal/the-cleaner-is-a-pipeline.md) and [carrying](../removal/carrying-a-topic.md).

If one order must grow later, keep each shard an unchanged cluster, and have one more log the cuts between them, as Scalog does. That about doubles an append's wait.
