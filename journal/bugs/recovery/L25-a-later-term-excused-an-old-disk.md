# L25: a later term excused a disk that was behind its anchor

2027-01-05

**How it showed.** By reading, in an independent review, and then on a simulated disk. The loss that could follow was not staged. A data disk that lacked its anchor's frame passed for intact if its term was later than that frame's,
unless the anchor's other mark gave it away. That mark lags, and stands still until a run is admitted. An old disk gets a later term if it runs once without its anchor, which the operator then puts back.
Or it is imaged in a term that nobody else hears of, and comes back after the replica has been rebuilt.

**Cause.** A later leader may cut an acknowledged frame off an intact disk. The term was taken as the sign of that.

**Fix** (`store/anchor.go`). The manifest that makes a cut records how far the log had reached. A disk is accused unless it has reached the anchor's frame, now or before a cut.

**Tests.** `TestOnlyACutExcusesADiskThatLacksItsAnchorsFrame`. The simulator's rehearsals check that no intact disk is accused.

**Cost.** A field in the manifest, in directory 4.

**Review.** An independent review saw the test fail without the fix. By reading, it found no sound disk that is accused: a cut and its record are in one manifest, a snapshot makes the same record, and damage leaves its own.
The simulator's own test of whether a disk is behind its anchor still excuses a later term, so only the store's test guards this fix.

## Manifests of 373dcb2

Those have no record of a cut. At first one was excused for every term before its own, and the excuse was carried into the manifests that followed. So an image from a term which nobody else heard of
passed for intact, if the replica was then rebuilt and acknowledged frames of an earlier term. A second review showed that (`TestALaterTermExcusesNoManifestOfVersion3`), and removed the excuse.
To drop it only after the upgrade would have left the images that were made before.

The cost is the other disk with the same manifest and anchor: an intact one that 373dcb2 stopped between a cut and the frames that replace what was cut. It now counts as lost, and is rebuilt.
That is an open bug (`TestAManifestOfVersion3MayHaveBeenCutInAnyEarlierTerm`).
