# C5: an operator can empty the last good copy

2027-01-09. **Open.** Found by reading the documents for advice that hides an unsafe default.

**How it showed.** The runbook says to wait until nothing is missing, to keep the disks that `status` names, and not to empty a replica that retains more. If that is forgotten, only the archive has the old log, with any rot in it.

**Cause,** from reading. A rebuilt replica [votes before it has the archived log](../../decisions/archive/early-admission.md), and says that it is ready. [`tideline restart` now waits](K6-a-restart-passed-an-unfilled-replica.md), but a person or an orchestrator need not.

**Narrowed.** `/readyz?filled` fails until the node has nothing to fill in, and the chart paces its updates by that. Its service lists pods that are not ready too, so clients lose nothing.
`/readyz` itself is as it was, since a balancer would otherwise have no node after a restore. After one, the chart's pods are ready only once they are filled. Nothing can stop a person from deleting files.

**Test.** `TestALostFrameCanBeGivenUp` asks both probes. One try emptied three replicas in turn, a second after each was admitted, beside one bad bit in the archive. The log could still be read, and why was not traced.

`TestEmptyingTheReplicaThatRetainsMostLosesNothing` shows what is still open, and is expected to fail.
