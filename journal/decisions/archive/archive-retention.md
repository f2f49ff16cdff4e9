# Retention of the archive

2027-01-08.

**The problem.** The archive could only grow: 171 million objects after a year at Harrowgate's load, by an independent review's count. "Keep 90 days" could not be said, and a bucket's own expiry rule looks like damage.

**Chosen.** The log's existing `Deleted` record, with each voter's terms recorded as they are for `delete_old`. So readers, repair, the scrubber and the rescues already knew what a deletion means.

| question | chosen | not chosen (by reasoning) |
| --- | --- | --- |
| Who decides | Every voter's config. One that keeps everything keeps it for all. | An admin command. One mistyped number would destroy history at once, where a config must be wrong on five machines. |
| Both limits set | An entry must be beyond both, as with `retain_mb` and `retain_hours`. | Beyond either, as in Kafka. Each setting would then promise nothing. |
| When objects go | Once the archive has the deleting frame, and a later state. A quiet log is given both after ten minutes. | At the commit. A restore would find holes that its own log does not explain, and perhaps no state to start from. |
| Which objects | Whatever a listing finds from the folder's start. | Names computed from a mark in the log. Signatures' names cannot be computed, and a late upload could put an object back for ever. |
| Hashes | A list or page stays while the page above it covers a kept segment. | Removing all. One lost page high in the tree could then not be computed again, and every segment beneath it would be unreadable. |

The simulator gives one archive in four a retention, and checks each removal against the deletions that the archived log holds. It checks sizes; only `TestNothingLeavesTheArchiveBeforeItsAge` checks ages.

**Limits.** The state lists 65,536 sizes, and a restored cluster none, so a limit by size keeps too much beyond that. A restore can bring back what was deleted in its lost tail, until the new cluster deletes it again.
A directory has no order, so each listing reads all of its folder.
With a very short retention the latest state may be the only one whose segments are all there. If it rots, or a stalled upload puts an earlier one under its name, no restore can start until the scrubber has replaced it, within a minute.
