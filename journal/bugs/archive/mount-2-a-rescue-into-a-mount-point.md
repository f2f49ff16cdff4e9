# mount-2: a forced restart made an empty mount point the archive

2027-01-09. Fixed. Found by an independent test of the operator's tools, on real processes, in 2 runs of 2.

**How it showed.** The survivor had 601 entries of 4,601, and the archive was not mounted. `force-restart` reported `DAMAGE`, and advised `--despite-damage`. With that it reported none,
uploaded two segments beneath the mount point, and marked the place. The new cluster archived there, and could not read those entries once the file system was back.

**Cause.** The flag let an empty place be refilled, and took the warning away. The rescue then took its own upload for proof that the place had the log. It never looked for the marker that the log had adopted.
With [a stray segment](mount-3-a-segment-beneath-the-mount-point.md) beneath the mount point, the uploads needed no flag at all.

**Fix** (`rescue/place.go`).
- A forced restart refuses a place with no marker before it writes, whatever its flags. An operator whose archive is lost says so with `mark-archive`.
- Neither kind of rescue marks a place, unless the log has adopted no archive and its last archived segment is there.
- To a forced restart, a place that lacks the log's own marker, or all of the log, is `DAMAGE`. `--despite-damage` refills it, and the report still says so.

To demand the log's own marker was not chosen: the way on would be to forge that marker, and two places would then have it.

**Tests.** `TestAForcedRestartUploadsNothingBeneathAMountPoint`, `TestALostArchiveIsReplacedByAMarkedPlaceAndReported`, and on real processes `TestAForcedRestartTakesNoEmptyMountPointForTheArchive`.

**Cost.** An archive that has lost only its marker needs `mark-archive` before a rescue, and a forced restart then needs `--despite-damage`. A few more small requests.

**What is left.** Another cluster's archive still passes with `--despite-damage`, though with the warning.
