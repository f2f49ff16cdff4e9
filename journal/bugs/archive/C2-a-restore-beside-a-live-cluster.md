# C2: a practice restore without `--rehearsal` replaced the live cluster

2027-01-09. Found by reading the documents for advice that hides an unsafe default.

**The fault.** `restore` asked for no flag of risk. Its cluster has a shorter log, and stops every old replica that reaches it.

**Fix** (`host/living.go`). Before it records a succession, a rescue calls on the voters that the salvaged log names, and is refused if most of them answer as that cluster. It needs no login:
with security the door's certificate names the cluster. A minority does not stop it, since in a disaster some machine may run that the operator cannot reach to stop. No flag overrides it.

The anchors in the archive were not used as a sign of life. They would also refuse a standby's takeover from a region that is cut off, which is what a standby is for.

**Tests.** `TestNoSuccessorIsSeededBesideARunningCluster`, with security. `TestASuccessorStopsALiveMajorityAndARehearsalDoesNot` made its seed beside a running majority. It now requires the refusal, then pauses
the majority while the seed is made, and requires all that it did before.

**Cost.** Two seconds if an old voter is silent. **Limit.** A cluster that the rescue's machine cannot reach, or without security one of another release, is taken for dead.

## Three ways past it, and one true rescue refused (b-backup-1, -2)

An independent test of the fix found these the same day. In the first three the practice cluster then purged the live log's segments.

| how it showed | cause | fix |
| --- | --- | --- |
| The seed was made in an outage, and founded after it. | Only the making of a seed checked. | The seed carries the old addresses, and `found` checks too. |
| Two of three voters had been replaced. | The archive had the old ones, so only a minority answered. | One voter that has a leader is enough. |
| The live cluster came from a seed and had archived nothing. | Its replicas were greeted under its predecessor's ID. | Any predecessor counts, and a succession's record has the founders' addresses. |
| A regression: three of five disks were lost, and those replicas restarted empty. | Any answer passed for life. | A lost disk does not count, nor does a majority of which one says that the cluster has stopped. |

Without security the rescue asks for the status. With it, it has no login and asks `/readyz`, whose words it shares with the door by constants. A new message before the login would be cleaner, and a change of protocol.
That a replica says "stopped" was at first thought enough. But when all disks are lost none knows the voters, so "has not caught up" is taken for a lost disk too.
A refusal stands only if a second look, two seconds later, agrees, since a survivor believes in its leader for a moment.

**Tests.** `test/living_test.go`, and `TestEmptyReplicasDoNotHoldUpARestore` with security. Two tests required the bug: `TestASuccessorStopsALiveMajorityAndARehearsalDoesNot` founded beside a running majority, and
`TestASecondRestoreStopsAClusterThatArchivedNothing` restored beside one. Each now requires the refusal, pauses the majority for the rescue, and requires all that it did.

**Cost.** `found` also waits two seconds for silent voters. Seeds and records gain a last field. Those without it are still read, and such a seed is founded unchecked.

A cluster that is out of reach, or whose voters have all been replaced, is known by [its pulse in the archive](../../decisions/archive/a-pulse-in-the-archive.md).

**What the checks miss.** One that neither answers nor writes there is taken for dead. With security, a replica that has no HTTP door is judged by its certificate alone.

## 2027-01-10: fixed, by changing the default

[A restore is now a rehearsal](../../decisions/archive/a-restore-is-a-rehearsal.md) unless the operator names the cluster and the risk. The checks above remain as a second guard.
