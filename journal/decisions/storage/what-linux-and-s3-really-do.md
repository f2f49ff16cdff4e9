# What Linux and S3 really do

An independent review listed what the host assumes of Linux and S3, and checked each against sources or by injection. The simulator cannot see any of these.

## S3

| assumed | in fact | done, and what was not |
| --- | --- | --- |
| A transfer gets 1 MiB/s | At 700 KB/s each upload was cut off at 83%, for ever | Give up only after 15 s with no progress. A key for the least rate would only move the cliff. Progress is what the socket takes, and a send buffer of 4 MiB needs over 15 s to drain below 280 KB/s, so `TCP_NOTSENT_LOWAT` keeps the unsent part to 128 KiB |
| A ranged read gets that range | minio-go accepts a 200 with the whole object | `Content-Range` must start at the offset. Skipping to it would work, but would download a segment for each block, and hide the cause |
| A missing object is 404 | It is 403 without `s3:ListBucket` | The error and the manual name the rights. Taking 403 for "missing" would make a revoked key look like an empty archive |
| Credentials fail aloud | minio's chain drops the errors, and goes on anonymously | A chain of our own, which reports each provider's reason |
| Any store takes path-style requests | Tencent COS does not | `archive.s3.addressing` |
| `endpoint` is what is dialled | For Amazon, minio-go dials the dual-stack name | It now does so only if that is configured. This is from reading minio-go, and has no test, since tests use only loopback endpoints. The global name still becomes the region's |
| Rewriting an object is free | With versioning, the anchors' copies leave 425,000 versions a day | The manual gives the lifecycle rule. Copying less often would widen the rollback that the copy can miss |

An archive in a directory still has the deadline of about 1 MiB/s. Its calls cannot be interrupted, so an upload that is given up on does complete. A slower mount was not tried.

## Linux

| assumed | in fact | done |
| --- | --- | --- |
| A bad sector is `EIO` | Direct I/O passes on `ENODATA` and `EILSEQ`, and the replica could not start | One `disk.ClassifyRead` for the log, the archive and the anchor. There were two lists, which already differed |
| 4 KiB is aligned enough | With 16 KiB sectors the flag is accepted and each write is `EINVAL` | Ask `STATX_DIOALIGN`, and use the cache. Kernels before 6.1 do not say. Such a device may tear a whole sector, more than the 4 KiB that the formats assume |
| The anchor can be read whole | One bad block of three failed the start | It counts as a block whose checksum fails, and is written whole, since a partial write would read it first. With no record left the start still fails, and nothing is overwritten |
| A file's blocks can be written with no more room | Not once a reflink copy shares them | `Allocate` unshares them. It asks `FIEMAP` first, since a full XFS refuses any `fallocate` whose range is not free. A copy that is taken after the allocation, or any file on btrfs or ZFS, can still meet a full disk at the write |

## A failed assertion hung the replica

A panic in a turn unwound into the loop's deferred `turns.stop`, which waited for the lock that the same goroutine held. The process kept its ports, and no supervisor restarted it.
Unlocking in a `defer` is the obvious cure, and wrong: another goroutine could take a turn on the broken state before the process ends. Removing that one `defer` is not enough,
since a turn runs on whichever goroutine brought the event, under any deferred calls. So `turns.try` prints the panic and exits on the spot, with the lock held.

## What was run

The review's mock bucket of 700 KB/s has its segment after 100 s, of which 96 are the transfer. Its FUSE mirror with an `ENODATA` block is repaired at the first start.
Unsharing passed its test on XFS over a loop device, but was not tried on a full one. No device with 16 KiB sectors was tried, and the anchor's bad blocks are injected above the kernel.

Later, the status came to decide whether a range was honoured. A 206 is taken unless its `Content-Range` names another start, and a 200 only for a read from the start. The bytes are checked against their hashes in any case.
`start-after` is still needed, by listings that skip to the end of a large archive.
