# K6: `tideline restart` went on past a replica that was not yet filled

2027-01-09. Found by reading, in two independent tests.

**Cause.** A replica [votes before it has the archived log](../../decisions/archive/early-admission.md). The runbook said to wait until nothing is missing, and the command did not. With a step that gives each node a new disk, the archive would be
left as the only copy, with any rot in it.

**Fix.** Before and after each node, no replica may have anything to fill in. `/readyz` is as it was: such a replica can serve, and a balancer that waited for the fill would have no node after a restore.

**Test.** `TestARollingRestartWaitsForAReplicaThatIsNotYetFilled`.

**Cost.** A long fill may need a longer `--wait`, and a part that is lost must be given up first. An operator who empties replicas by hand must still wait.
