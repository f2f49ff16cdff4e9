# cleaning-9: a topic cannot be read while its erasure is unfinished

2027-01-09. **Open.** Found by an independent test of compaction and erasure, on real processes.

**How it showed.** With zstd batches that repeat a value of 36 KB, `tideline read` gave none of 2,400 live records: "message too large: 33726573 bytes". Other appends waited 0.4 to 1.2 s meanwhile, on busy cores.

**Cause,** from reading. feed/erased.go cuts batches after the message was sized, and compresses the pieces on the replica's own thread with gzip, whose window misses such repeats.

**To try.** No fix has been built. Cut in a job, and end the message at its budget.

**Test.** `TestBatchesThatAnErasureCutsStillFitTheirMessage`.
