# L34: after an earlier rescue, a survivor without its checkpoint kept nothing

2027-01-05

**How it showed.** In the [rescue stories](../../decisions/archive/rescue-stories.md). A cluster that had begun from a seed died, and its survivor's checkpoint was damaged. Every frame was whole, and `force-restart` kept none.
Those of the earlier cluster were not even counted as stranded, so `--set-aside` did not save them. And a replica that had been started empty gave a seed of the empty log with no `DAMAGE`, beside an archive that had the log.

**Cause.** Only frames of the dead cluster itself were followed, to keep out what its forebear had left beyond the seed. An empty replica does not know the forebears under which the archive is filed.

**Fix.** If no survivor has a state, a forebear's frames are followed and counted too, where the disk has them beneath its commit position or a seed (`Survey.MayBeItsLogs`).
The hashes that a seed added, and no frame records, are computed again (`recordSkipped`). If, with no state, the log does not reach the dead cluster's first frame, that is `DAMAGE`.

**Tests.** `TestALogWithoutItsCheckpointIsReplayedAfterAnEarlierRescue`, `TestAnEmptyReplicaIsNoSurvivor`, and the stories under L34.

**Cost.** None.
