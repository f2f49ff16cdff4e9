# H59: what went with the archive could not be given up

**How it showed.** A majority and the archive were lost together, and the cluster was forced to restart with no `[archive]`. Every replica had segments to fill in for ever,
`give-up` found nothing, and an emptied replica never counted again. Found by an independent test of the operator's tools.

**Cause.** The seed says that those segments are archived. A replica reported no loss there until it had searched the archive, and it had none.

**Fix.** If the replica has no archive and its cluster has adopted none, there is none to wait for. It reports the loss, and says to configure the archive if that still exists.

**Test.** `TestWhatWentWithTheArchiveCanBeGivenUpWithoutOne`.

**Cost.** An operator who leaves a sound archive out of every config can now give up what it holds, against that advice and with `--lose-acknowledged-appends`.
