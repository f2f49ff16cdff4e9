# C2: a practice restore without `--rehearsal` replaced the live cluster

2027-01-09. Found by reading the documents for advice that hides an unsafe default.

**The fault.** `restore` asked for no flag of risk. Its cluster has a shorter log, and stops every old replica that reaches it.

**Fix** (`host/living.go`). Before it records a succession, a rescue calls on the voters that the salvaged log names, and is refused if most of them answer as that cluster. It needs no login:
with security the door's certificate names the cluster. A minority does not stop it, since in a disaster some machine may run that the operator cannot reach to stop. No flag overrides it.

The anchors in the archive were not used as a sign of life. They would also refuse a standby's takeover from a region that is cut off, which is what a standby is for.

**Tests.** `TestNoSuccessorIsSeededBesideARunningCluster`, with security. `TestASuccessorStopsALiveMajorityAndARehearsalDoesNot` made its seed beside a running majority. It now requires the refusal, then pauses
the majority while the seed is made, and requires all that it did before.

**Cost.** Two seconds if an old voter is silent. **Limit.** A cluster that the rescue's machine cannot reach, or without security one of another release, is taken for dead.
