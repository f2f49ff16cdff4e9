# L36: an upload replaced the archive's copy of frames that had been given up

2027-01-05

**How it showed.** In the [rescue stories](../../decisions/archive/rescue-stories.md). A forced restart could not use the archive, which had a segment that the log did not record. The end of that segment was given up, and the replica that
uploaded it panicked. If all of it was given up, the object, which was the last copy, was replaced with zeros.

**Cause.** `checkSameLog`, in `store/archive.go`, compared the object with the uploader's frames, and assumed that it had no more than those.

**Fix.** A further whole frame counts as a difference, as one in the middle always did. So nothing is uploaded.

**Test.** `TestAnUploadNeverReplacesFramesThatItHasGivenUp`.

**Cost.** Archiving then stops, and says so, until the operator has moved that object away.

**Review.** An independent review found two faults. The comparison ended at the object's first damage, so a whole frame behind that was still replaced. And the notice called the object
another log's, and advised moving that log's objects away, though they were this one's. The runbook had nothing on it. Now `checkNoLastCopy` searches each part that was given up, the notice names the one
object to move, and the runbook has the step. `TestADamagedObjectWithAFrameThatWasGivenUpStaysUntilItIsMoved` failed before, and follows the runbook until archiving has caught up.

`TestAClusterArchivesThoughASegmentThatItGaveUpIsInTheWay` shows what is still open, and is expected to fail.
