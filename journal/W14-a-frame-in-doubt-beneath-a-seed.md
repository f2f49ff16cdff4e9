# W14: a new cluster believed a frame in doubt before its survivor was up

2027-01-05

**How it showed.** By reading, in an independent review, and then on simulated disks. Two logs differed [under one mark](L22-reverted-with-its-memory.md), and a forced restart kept the right one, as the runbook says.
The reverted replica and three empty ones were started before the survivor that the seed was made from. All four came to hold the wrong frame, and called their copies whole.
Their reads of the acknowledged entry failed, even once that survivor was up.

**Cause.** A frame in doubt is believed once a majority has looked, since a majority holds what is committed. But what comes with a seed may be on one disk alone.

**Fix** (`upkeep/doubt.go`). A survivor that the seed was made without records that. Its doubted frames of the dead cluster wait for every voter's answer.
At first every survivor's did. `TestForcedRestartGivesUpWholeEntriesOnlyIntoAFile` then failed: the seed's own survivor had lost its checkpoint, so all its frames were in doubt, and a voter was down.
So a reverted replica's disk that is given to `force-restart --with` is still believed by a majority's word. The runbook says to keep another's log.

**Test.** `TestAFrameBeneathASeedIsNotBelievedBeforeEveryVoterHasLooked`.

**Cost.** A field in the manifest, in directory 4. If such a frame is the last copy, it cannot be read while a voter of the new cluster is down, as under strict recovery.
