# K7: a cluster that is cut off goes on beside its successor

2027-01-09. **Open.** Found by reading the manual and [the journal](../../decisions/recovery/drawn-identities.md).

**How it showed.** A minute after a restore, the old cluster acknowledged an append.

**Cause,** from reading. It reaches neither its successor nor the archive, so nothing tells it.

**Narrowed.** One that can read the archive [now stops](../../decisions/archive/a-pulse-in-the-archive.md). With no shared witness it cannot tell a successor from an outage of the archive, in which it must go on.

**Test.** `TestAClusterThatIsCutOffAcknowledgesNothingOnceItHasASuccessor`.
