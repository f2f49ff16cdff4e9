# K7: a cluster that is cut off goes on beside its successor

2027-01-09. **Open.** Found by reading the manual and [the journal](../../decisions/recovery/drawn-identities.md).

**How it showed.** A minute after a restore, the old cluster acknowledged an append.

**Cause,** from reading. It reaches neither its successor nor the archive, so nothing tells it.

**Narrowed.** One that can read the archive [now stops](../../decisions/archive/a-pulse-in-the-archive.md). With no shared witness it cannot tell a successor from an outage of the archive, in which it must go on.

**Test.** `TestAClusterThatIsCutOffAcknowledgesNothingOnceItHasASuccessor`.

## 2027-01-10: it says what only it has

A lease in the archive was weighed again and refused: an outage of the archive alone must never stop appends. So the loss is made visible instead. A rescue works out the index at which its log parts from each predecessor's,
and puts that in its record and its seed. A replica that learns of the successor, from either, stops with that range, how many of its entries it knows were acknowledged, and the `inspect` command that exports them.

A predecessor may lie on another branch, as after two restores from one archive. It shares with the new log at least what both share with a third cluster, and the records give those figures.
Where a record is from an earlier release, the index is 0, which is too much and never too little.

**Tests.** `TestAReplacedClusterSaysWhatItsSuccessorLacks`, and the end of `TestAClusterThatWasDownDuringItsRescueAcknowledgesNothing`.
