# K2: a forced restart drops archived frames beyond its survivor

2027-01-09. **Open.** Found by reading the manual and [the journal](rescue-stories.md).

**How it showed.** With no states and no first segment in the archive, 100 of 138 entries were kept.

**Cause,** from reading. The archive is replayed only from its own states, or from the log's start.

**To try.** No fix has been built. Replay it from the survivor's state.

**Test.** `TestAForcedRestartReplaysTheArchiveFromItsSurvivorsState`.
