# H12: zstd at level 20 was refused

2027-01-05

**How it showed.** Java's "hello" at `compression.zstd.level=20` got "expands to more than 10485760 bytes".

**Cause.** The decoder's limit on its output is also its limit on the window that a frame declares, and that level declares 32
MiB.

**Fix.** A declared window of up to 128 MiB is lowered, in a copy, to the limit on output. Nothing within that limit can refer
further back. The batch is stored as it came.

**Test.** `TestWhatStockProducersSendIsTaken` in internal/core/wire.

**Cost.** One copy of such a batch when it is expanded.

**Review.** An independent review saw Java at level 22 taken, for values of up to 900 KB. Of 4,000 mutated frames that the door took, the
decoders of Java and aiokafka read every one alike.
