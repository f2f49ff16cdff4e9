# t-secure-1: a late upload brought erased bytes back

2027-01-09. Found by an independent test of a secured cluster, on real processes.

**How it showed.** S3 took 12 s to finish a PUT, whose sender was killed and restarted. The erasure ended first. The segment then appeared, and stayed.

**Cause.** An upload looks at the purge's fence after it has written, and takes itself back. A dead sender does not, and its next run said "wiped" at once. Nothing listed the folder again.

**Fix.** With S3, a replica reports no wipe until 15 s after its start, which is the limit of a silent call. S3 promises no bound, and a sender may also time out, or be removed.
So once any erasure has ended, the leader repeats its last purge after 5 s, and at pauses that double up to ten minutes. That takes late states too, and raises the fence again if a late write has lowered it (by reading; no test shows those two).

| other options, none built | why not |
| --- | --- |
| tombstones, and conditional PUTs | Not every store has them, a mend must overwrite, and signatures' names cannot be computed. |
| only the repeats | The command would return before an ordinary slow upload had landed. |

**Test.** `TestALateUploadBringsNoErasedBytesBack` has one upload within the limit, and one beyond it.

**Cost.** An erasure can wait 15 s after a restart. A log that has ever erased makes a few more calls to its archive every ten minutes.

**What is left.** An upload that outlasts the limit, or whose dead sender is removed within it, can land after the erasure has ended. It stays until the next repeat.

`TestAnUploadThatLandsAfterAnErasureHasEndedBringsNothingBack` shows what is still open, and is expected to fail.
