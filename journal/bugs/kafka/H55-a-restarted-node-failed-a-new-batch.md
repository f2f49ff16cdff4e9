# H55: a node that had just restarted failed a new Kafka batch for good

2027-01-05. No release had it.

**How it showed.** `TestEveryReplicaAndRelayTellsARedatedRecordFromANewOne` failed in one of two runs of the whole check at `fc22647`, and then in 53 of 180 runs, twelve at a time. Nothing was lost or doubled.

**Cause.** A replica that has yet to be admitted refuses reads as `Unavailable`. Since [H43](../recovery/H43-a-comparison-that-cannot-read.md) the door takes that for entries that may be gone for days, and fails the batch as unknown.

**Fix** (`replica/session.go`). Such a replica answers a read back as `Busy`, so the client sends the batch again.

**Tests.** `TestAReplicaThatHasYetToCatchUpPutsOffAReadBack` fails without the fix. The first test is unchanged, and passed 180 of 180 runs under the same load. Nobody else has reviewed the fix.

**Cost.** None.
