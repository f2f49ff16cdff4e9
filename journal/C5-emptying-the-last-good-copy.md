# C5: an operator can empty the last good copy

2027-01-09. **Open.** Found by reading the documents for advice that hides an unsafe default.

**How it showed.** The runbook says to wait until nothing is missing, to keep the disks that `status` names, and not to empty a replica that retains more. If that is forgotten, only the archive has the old log, with any rot in it.

**Cause,** from reading. A rebuilt replica [votes before it has the archived log](early-admission.md), and says that it is ready. [`tideline restart` now waits](K6-a-restart-passed-an-unfilled-replica.md), but a person or an orchestrator need not.

**To try.** No fix has been built. Give orchestrators a probe that fails until the replica is filled.

**Test.** None yet. One try emptied three replicas in turn, a second after each was admitted, beside one bad bit in the archive. The log could still be read, and why was not traced.
