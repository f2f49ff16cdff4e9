# cleaning-9: a topic cannot be read while its erasure is unfinished

2027-01-09. **Fixed for zstd with few cuts. Open for many cuts, and for raw snappy.** Found by an independent test of compaction and erasure, on real processes.

**How it showed.** With zstd batches that repeat a value of 36 KB, `tideline read` gave none of 2,400 live records: "message too large: 33726573 bytes". Other appends waited 0.4 to 1.2 s meanwhile, on busy cores.

**Cause,** from reading. feed/erased.go cuts batches after the message was sized, and compresses the pieces on the replica's own thread with gzip, whose window misses such repeats.

**Fix.** The pieces of a zstd batch are in zstd, with a window of 8 MiB. Whoever could read the batch can read them, and no format changed. An independent test on real processes read such pieces rightly with Java, librdkafka and `tideline read`.

**Left.** A raw snappy block from an encoder that looks far back shows the same. So might zstd that a far stronger level made. So does a batch that is cut in many places, since each piece holds the repeated value anew.
With every other record erased from zstd batches of 7 MB before compression, `tideline read` met a message of 43 MB, in 2 runs of 2. With batches of 1 MB it held, and the Kafka clients read both.
The cut still takes the replica's thread.

**To try.** Cut in a job, and end the message at its budget.

**Test.** `TestBatchesThatAnErasureCutsStillFitTheirMessage`, and the marked `TestSnappyBatchesThatAnErasureCutsStillFitTheirMessage` and `TestZstdBatchesThatAnErasureCutsOftenStillFitTheirMessage`.
