# L2: one replica with the wrong archive lost saved entries

**How it showed.** One replica's `archive.dir` was an empty mount point. It uploaded to its own disk, read that back, and reported
success. All five dropped those segments, and 19 of 32 sampled entries could not be read.

**Cause.** "The archive" was whatever each config pointed at, and one replica's word let all of them drop.

**Fix.**
- An archive has a marker, `identity/<id>`. Each voter reports the one that it finds, and the leader records the one that a majority
  find (`upkeep/identity.go`). An upload checks for it before and after, and then looks for its objects again, in case it fell
  within a short unmount. A marker is written only once: the simulator found a first version copying it beneath a mount point (`short-unmount`). Nothing is mended or scrubbed in a place without it.
- A copy of the archive has the marker too. So each replica also looks for the object in its own archive before it drops a segment, and has
  it uploaded again if it is not there (`upkeep/drop.go`, and [L14](L14-archive-damage.md)).
- A log from before markers makes one only in a place that has one of its last eight archived segments. A restored cluster adopts anew.

**Tests.** internal/core/replica/archive_test.go, and the scenario `unmounted-archive`. The simulator draws "unmount the archive of WHO".

**Cost.** A replica that cannot reach the archive drops nothing, even what was archived before, so its disk fills. Four or five small requests more
for each upload. A new command and a field in state format 3. Segments that an earlier release already misplaced are not found again:
copy them from beneath that mount point.

**Review.** An independent review traced a stale copy of the archive, and several unmounts within one upload. Either can have an upload recorded
wrongly, and the check before each drop then has it made again. It found that a copied or rescued directory skipped that check: see [L14](L14-archive-damage.md).
