# S6b: shares of the disk began afresh at each restart

2027-01-09. Fixed. Found by reading the manual, which admitted it.

**How it showed.** A user wrote until it was refused, and all replicas restarted. After four such rounds it had left 0.4 of 15.7 MB, and not a ninth.

**Cause.** Each replica counted in memory, from the checkpoint at which it started.

**Fix.** The state records who wrote the log (`state/authorship.go`, state version 6). Each sealed segment is an era with its 64 heaviest writers, and old eras are merged in pairs.
A replica that starts, or installs a snapshot, begins its counts from the eras that lie beyond its retention.

| option | verdict |
| --- | --- |
| Put the counts themselves in the state. | They depend on each replica's retention, and replicas must have equal states. |
| Put them in the manifest. | It has one block, and an emptied replica would still begin afresh. |
| One total for each user. | When the archive goes down, a steady writer of long standing is blamed for another's flood. |
| Eras. | Chosen. A million segments make under 60. |

Replicas that upgrade from different checkpoints must agree, so the record begins at the first `ChangeUsers` with the new tag. The first leader after an upgrade logs one that changes nobody.
At first it did so whenever the state was lent, since the record was then away. The simulator caught that in 11 of 60 seeds.

**Tests.** `TestAShareOfTheDisksOutlastsRestarts` and `TestARestartChargesNobodyForWhatRetentionKeptUpWith` fail if no era is recalled.

**Cost.** With security, a second look-up in a map for each command, and up to about 100 KB of state. Eras leave out the unused ends of files, so the first restart forgives those.
A merged era is taken to be evenly written. What was written before the upgrade counts against nobody. A replica that is within its own `retain_mb` recalls only the open segment, though smaller disks may be short.

**The rest of the finding.** Entries that push out another's were [S17](../removal/S17-one-user-pushes-out-anothers-entries.md). A minority's disks may fill [by design](../storage/S12-a-short-disk-leads-again.md).
