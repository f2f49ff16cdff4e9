# W14: a new cluster believed a frame in doubt before its survivor was up

2027-01-05

**How it showed.** By reading, in an independent review, and then on simulated disks. Two logs differed [under one mark](../recovery/L22-reverted-with-its-memory.md), and a forced restart kept the right one, as the runbook says.
The reverted replica and three empty ones were started before the survivor that the seed was made from. All four came to hold the wrong frame, and called their copies whole.
Their reads of the acknowledged entry failed, even once that survivor was up.

**Cause.** A frame in doubt is believed once a majority has looked, since a majority holds what is committed. But what comes with a seed may be on one disk alone.

**Fix** (`upkeep/doubt.go`). A survivor that the seed was made without records that. Its doubted frames of the dead cluster wait for every voter's answer.
At first every survivor's did. `TestForcedRestartGivesUpWholeEntriesOnlyIntoAFile` then failed: the seed's own survivor had lost its checkpoint, so all its frames were in doubt, and a voter was down.

**Test.** `TestAFrameBeneathASeedIsNotBelievedBeforeEveryVoterHasLooked`.

**Cost.** A field in the manifest, in directory 4. If such a frame is the last copy, it cannot be read while a voter of the new cluster is down, as under strict recovery.

**Review.** An independent review gave the reverted disk to `force-restart` beside a true one. The seed needed it for earlier frames, so its wrong frame spread to four replicas as before (`TestASurvivorThatAnotherContradictsWaitsForEveryVoter`).
The salvage now compares each frame that it keeps with what the other survivors have in doubt there. One that differs is named in the seed, and waits for every voter too. Survivors that agree wait no longer than before.
If neither knew its frame to be committed, the first disk's was kept in silence. That is now reported as damage (`TestAForcedRestartReportsTwoFramesThatNobodyKnowsToBeCommitted`).
The cost is one more read of those frames, and a last field in the seed, which is written only if some survivor was contradicted.
