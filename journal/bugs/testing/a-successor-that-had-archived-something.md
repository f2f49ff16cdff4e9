# A test's successor had archived something after all

2027-01-10. The whole check found it, at e4d47cc0.

**How it showed.** In `TestASecondRestoreStopsAClusterThatArchivedNothing` the second restore wrote no seed, because of damage. It did so again in 1 of 49 runs on a busy machine.
The report said that a successor carries on from this cluster, and that what it has archived would be left out.

**Cause.** The test killed the first cluster as soon as it had archived one segment, so often during the second's upload. In the run that was traced, that object had its name but was still marked as unsynced, which no passing run had.
In the first failure the successor called that segment damaged or missing. So I infer that it put it again, and then had something in the archive. The refusal is right, and the test's premise had rested on luck.

**Fix.** The test waits until no upload is due. Its assertions are the same. No second reader has checked that. A command that fails in a test now also shows its output, which had the reason.

My first guess was the day's changes to the archive's marker. The report ruled that out.
