# L26: a forced restart took another founding's log for the survivor's

2027-01-05

**How it showed.** By reading, in an independent review, and then on simulated disks. A cluster ID had been [founded twice](../recovery/L11-founded-again.md), and the archive held the first log, with 40 entries.
A forced restart on a survivor of the second, which had 3, kept those 40, none of its own, and reported no damage. `--with` accepted survivors of both logs.
`found --seed` wrote over a directory of the other log if that one's terms were lower.

**Cause.** A rescue went by the cluster's ID, and took all that is committed under one ID to be one log. Only running nodes compared their foundings.

**Fix** (`rescue/founding.go`). An archive that contradicts what a survivor knows to be committed is not used, and is reported as damage. That covers a fork too.
Survivors of two foundings make no seed together, and a seed is not planted over the other founding.

**Tests.** `TestAForcedRestartDoesNotTakeAnotherFoundingsArchive` and `TestSurvivorsOfTwoFoundingsAreKeptApart`.

**Cost.** The command applies each survivor's frames since its checkpoint once more. After a fork the operator must choose between the archive and a survivor of the other side.

**Review.** An independent review found that a survivor with a damaged checkpoint still took the other founding's archive, 80 entries for its 30, and reported nothing. The checkpoint's mark in its manifest is now
held against the archive too (`TestASurvivorWithADamagedCheckpointTakesNoOtherFoundingsArchive`). Three rescues in a row, from survivors of different ages, are not refused (`TestAClusterThatWasRescuedBeforeIsOneFounding`).
