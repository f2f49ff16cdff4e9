# K2: a forced restart dropped archived frames beyond its survivor

2027-01-09. Found by [rescue story](../../decisions/archive/rescue-stories.md) 2033716, whose first fix only reported the loss.

**How it showed.** With no states and no first segment in the archive, 100 of 138 entries were kept.

**Cause.** The archive was replayed only from its own states, or from the log's start.

**Fix** (`salvageSequel`). If the archive goes beyond its own replay and all that the survivors know to be committed, it is replayed from each survivor's state: with its tail, and from its checkpoint, since the tail may have been overruled.
The archive must bear that state out, as it must one of its own, and the result passes all the checks of any replay. Each survivor is taken alone, because a state that was pieced together from two could be of two logs.

**Test.** `TestAForcedRestartReplaysTheArchiveFromItsSurvivorsState`, which also starts the new cluster and reads it.
`TestAForcedRestartSaysSoIfARestoreKeepsMore` required the bug: that a survivor which lags keeps less than a restore. It now requires as much and no damage, and then all that it did, of that survivor without its checkpoints.

**Cost.** Up to two more replays for each survivor, only in that case.

**Limit.** If a segment beneath the survivor's end is damaged in the archive, and its log does not yet record it, the later frames are still only reported. Move that object away, and the rescue puts it back.
