# P144: a connected majority waits after a power cut

2027-01-09. **Open.** Found by reading the manual and [the journal](../../decisions/recovery/strict-by-default.md).

**How it showed.** Four of five voters were connected for 8 s, and took no append.

**Cause,** from reading. A machine that was restored from an image looks like one that rebooted.

**To try.** No fix has been built. With four of five present, a loss would need two restored machines.

**Test.** `TestAConnectedMajorityResumesAfterAPowerCut`.
