# Closing, deleting and expiring a stream

2027-01-08

**The problem.** Nothing freed a stream's row. An independent review was refused its 2,630,001st stream even after retention had deleted every entry.
A name that comes back must never reuse an offset, or let a stale condition or retry pass.

## What is kept of a stream that has gone

| option | why not |
| --- | --- |
| nothing, and a new stream starts above the highest offset of any deleted one | "append if the stream is new" is a condition on offset 0. It would have to hold for a fresh name and fail for a deleted one, and nothing could tell them apart |
| a filter of deleted names | a false positive refuses a new stream for ever |
| **its name and its end, in the files** ([cold-rows](cold-rows.md)) | chosen. It costs no memory. It costs disk for good, and stays charged to `total_stream_mb`, at 32 bytes and the name |

So the quota of streams is freed, and the disk only in part. At 15 million names of 20 bytes a day the default of 16 GiB lasts under three weeks, and a year needs 285 GB.
Such a site must size its disks and that quota for it. To forget names after some months would bound that, at the price of the promise above. It was not built.

## A condition that is older than the deletion

A writer reads that a stream ends at 5, somebody deletes it, and the writer appends on condition of 5. We first meant a deletion to use up one offset.
But the index, the audit and the rebuilding of lost blocks all rest on offsets being dense. So no condition holds on a deleted stream, and only an unconditional
append brings the name back, which moves its end past every older condition. A request to close or delete says where the stream ends, for the same reason.

Both are flags on the `Trim` command. So the fan-out stage, the cleaner and the simulator's ledger needed nothing new to hide a deleted stream's entries and free their room.

## Expiry

It removes nothing that a reader could still have had: a stream expires only when retention has deleted all of its entries and index blocks. So it needs no setting, and its last
condition still holds. A time to live for idle streams would be a second rule for deleting entries, and was not built.

The leader sweeps memory and the files at 10 MB/s, loads each row that is due, and logs its expiry. To drop such rows during merges would write less. But the oldest
run may not be merged for months, and a merge cannot see whether a newer run or memory has the stream alive, so it could not refund the quota.
