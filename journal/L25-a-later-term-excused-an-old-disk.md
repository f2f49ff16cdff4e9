# L25: a later term excused a disk that was behind its anchor

2027-01-05

**How it showed.** By reading, in an independent review, and then on a simulated disk. The loss that could follow was not staged. A data disk that lacked its anchor's frame passed for intact if its term was later than that frame's,
unless the anchor's other mark gave it away. That mark lags, and stands still until a run is admitted. An old disk gets a later term if it runs once without its anchor, which the operator then puts back.
Or it is imaged in a term that nobody else hears of, and comes back after the replica has been rebuilt.

**Cause.** A later leader may cut an acknowledged frame off an intact disk. The term was taken as the sign of that.

**Fix** (`store/anchor.go`). The manifest that makes a cut records how far the log had reached. A disk is accused unless it has reached the anchor's frame, now or before a cut.

**Tests.** `TestOnlyACutExcusesADiskThatLacksItsAnchorsFrame`. The simulator's rehearsals check that no intact disk is accused.

**Cost.** A field in the manifest, in directory 4. A manifest of 373dcb2 has no such record, so it is still excused for the terms before its own (`TestAManifestOfVersion3MayHaveBeenCutInAnyEarlierTerm`).

**Review.** An independent review saw the test fail without the fix. By reading, it found no sound disk that is accused: a cut and its record are in one manifest, a snapshot makes the same record, and damage leaves its own.
The excuse for a manifest of 373dcb2 is carried into the manifests that follow it. So an image of a disk that was upgraded in a term which nobody else heard of is still excused, if the replica
is then rebuilt and acknowledges frames of an earlier term. That was not staged. The simulator's own test of whether a disk is behind its anchor still excuses a later term, so only the store's test guards this fix.
