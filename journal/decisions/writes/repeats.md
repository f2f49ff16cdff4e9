# Telling a retry from another append under the same number

2027-01-04

An independent review ran two processes with one client ID, as a rolling deploy does. Six appends were told "saved" and
three were in the log. The server already returned a digest of the original, but only the Go client compared it, and only
when it chose the numbers itself.

## What "the same contents" means

The old digest was made of the batches' CRCs, so it was free. But those cover the records' times, and a restarted client's
honest retry has new ones. To compare it at every door would have refused the very retry that client IDs are for.

| option | why not |
| --- | --- |
| compare the batches' CRCs | refuses an honest retry |
| take the times out of the CRC by algebra | each record has its own time, as a varint inside the compressed bytes |
| hash on the leader's thread, only when a retry comes | needs the original read back from the disk or the archive |
| **hash stream, key, value and headers in `AppendRequest.Check`** | chosen |

`Check` already walks every record, on the connection's goroutine. The digest travels in the command, so replicas apply it
without reading the payload, and the leader's thread compares four bytes. It costs one more CRC pass over the values at the door.

The server compares, and not the client, so that no door can forget to. A client ID keeps 32 bits for each remembered
append, as before. A Kafka producer's row keeps 16, because a busy cluster has a million rows of five batches: one
conflict in 65,535 passes there.

One thing was given up. When the Go client numbers for itself, times used to tell its append from another process's equal
one. Now it takes a repeat on a first try for someone else's, but if its own earlier try is in doubt as well, it accepts the
equal entry as its own. Only the entry's time can then be wrong.

Digests from before this change cannot be compared with the new ones, so they are dropped, and those retries are taken on trust.

## A time far in the future

The index holds the latest time so far, so one entry dated in microseconds made every later search of the whole log start there.

- **Refuse it,** as Kafka 4 does beyond an hour. Then a leader whose clock is behind refuses everything, and promise 5 would
  depend on wall clocks.
- **Count it as of its saving.** Chosen. The bound is an hour beyond an estimate of the present that no leader can pull back
  (`state/clock.go`), so a leader whose clock is behind does not make honest times look false.

A stream's own index still believes every time, as Kafka's does. Only that stream's writers can mislead it, and a stream
of entries that are dated ahead on purpose can still be searched. Entries from before this change keep their effect,
because index blocks that depend on them are in the log.
