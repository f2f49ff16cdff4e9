# Sending frames from where they lie

2027-01-08

**The problem.** Each frame was copied into a buffer for each follower, and written 64 KiB at a time. With TLS, every record of 16 KiB was a system call, to peers and to readers.

`go test -bench Frame ./internal/server/peer` sends one frame at a time over loopback. Cells are the processor time of both ends in ns a KiB, as the median of three runs in turn on a busy Xeon VM.

| | 32 KiB | 96 KiB | 256 KiB | TLS: 32 KiB | 96 KiB | 256 KiB |
| --- | --- | --- | --- | --- | --- | --- |
| before | 1,171 | 829 | 643 | 1,961 | 1,804 | 1,821 |
| **`writev` from the log's memory, and records joined** (`9e5878f0`) | 1,380 | 746 | 561 | 1,762 | 1,614 | 1,598 |
| that, and receiving into memory that is not cleared | 1,438 | 648 | 559 | 1,579 | 1,738 | 1,562 |

The plain columns show `writev` alone, and the others mostly the joining. Each gains about a tenth. Plain frames of 32 KiB are still copied, so that column is the noise: 1,084 to 1,490.
At Harrowgate's rate the gain is some 0.05 cores of 15.

**The wrong guess** was that clearing mattered, since it is a tenth of the profile. Without it the kernel's copy takes those cache misses. It needed `unsafe`, and was not kept.

**What is left** is the kernel, a third; the message's CRC at both ends, 9%; and with TLS, AES. A frame has its own digest, so the CRC could skip it. That would make a second kind of message to save 0.07 cores, and was not built.
