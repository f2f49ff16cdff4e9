# An archive that was added after a deletion lacked the files of rows

2027-01-09. Found by an independent test of the operator's tools.

**How it showed.** A log of 800,000 streams had an erasure, and was then given an archive. `status` showed no lag. A restore reported damage, and could read no old stream in the files' range.

**Cause.** A file goes up with the segment that adopted it, and that segment had been deleted. Once a later one was archived, the file counted as archived too.

**Fix** (`UploadBefore`). A state takes along the files of deleted segments that were never archived. The first segment after a deletion always has a state, and no upload overtakes it, so the lag counts until they are there.

**Test.** `TestAnArchiveThatIsAddedAfterADeletionGetsEveryFile`.

**Cost.** That first upload is longer. An archive that 0.1.0 left so is still completed only by the leader's scrub.
