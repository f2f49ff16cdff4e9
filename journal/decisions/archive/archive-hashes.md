# Hash the archive, without letting the state grow

2027-01-04

## The problem

An independent review changed "PAY 000100" to "PAY 900100" in an archived segment, and adjusted four other bytes to keep
the CRC. The entry was served as true, and `verify` agreed, since all five replicas read the same object. Adding the
CRC-32C polynomial to any five bytes keeps the batch's CRC, the frame's and the index's at once. A crafted frame made
`restore` panic. And founding a cluster again made it take the old objects for damage, and replace them.

## The options

Only the last was built. The figures for the others are arithmetic, at 64 MiB segments and 154 MB/s.

| option | why not |
| --- | --- |
| One SHA-256 for each segment | To check a read of 1 KB takes the whole 64 MiB. |
| SHA-256 in each index pointer | Hashes every byte on the way in, on every replica, and adds 32 bytes to each batch's pointer. |
| A keyed checksum, with the key in the log | The log is in the archive, so the editor has the key. |
| Block hashes in the archive, and one hash for each segment in the state | The state grows by 6.3 MB a day, for ever. Promise 5 depends on its size. |
| **The same, with the segments' hashes in a Merkle tree of fan-out 64** | |

The state keeps at most 63 hashes for each level: under 12 KB. A cold read of a 2 TB log fetches two pages and a block
list first, and the last 128 of those are cached. A read is widened to 64 KiB blocks (since cut to 16: [backfill.md](../reads/backfill.md)). Hashing runs in the jobs that
upload and read, at 1.7 GB/s (one run) on one core with SHA instructions. The replica's thread hashes 2 KB once in 64 segments.

A page needs the hashes before it, so the upload of every 64th segment waits for the earlier ones to be recorded. With
three uploads at once that is 22 steps in place of 21.3. Writing the page a few segments late would avoid the wait, and
was not worth a second rule.

A lost page would have made 64 intact segments unreadable, or 4,096. So a list or page that fails its check is computed
again from what lies beneath it, checked against the same hash, and put back.

## What surprised me

- A read used to fall back on the archive for a segment that was dropped after its job began. That job has no hash for
  it. The read now starts again with a new job.
- A hash is recorded after the segment that it covers, so a restore learns of an edit only once it has applied the edit.
  It then starts again and ends the log before that segment. The same path handles a frame that makes `Apply` panic.
- The hashes of a dead cluster's last segments are in its successor's seed, and in no log. A later restore that replays
  across that boundary has to compute them.
- Checking in `found` is not enough. The archive may be configured later, and a seed may be planted twice. So a cluster's
  first upload also refuses to replace whole frames that differ from its own, and no other upload overtakes it. It cannot
  be a rule for every upload: after an unconfirmed election has lost entries, the cluster must go on archiving.

## What it cannot do

With every disk lost, nothing outside the archive vouches for it. Someone who rewrites the newest segments and all the
hashes consistently is not detected by `restore`. That would need a signing key, or a hash that the operator keeps.
`force-restart` does detect it, from the survivor's state.
