# L64: a restore from an ancestor's ID left out its successor's log without a word

**How it showed.** Cluster A had been restored as B, which archived 2,000 more entries and was lost too. With A's ID, from an old config, `restore` kept 217 entries
and reported nothing amiss. Found by an independent test of the operator's tools.

**Cause.** A restore read only the folders of the given cluster and its forebears.

**Fix.** It reads one state in each other folder. If that history carries on from the given cluster, and is no rehearsal's, it reports `DAMAGE` with the ID to give instead.

A forced restart from an old disk of A had the same fault, and has the same check.

**Tests.** `TestAForcedRestartNamesTheClustersThatCarriedOnFromThisOne`, `TestARestoreNamesTheClusterThatCarriedOnFromThisOne`, `TestARehearsalDoesNotCarryOnFromTheClusterThatItCopied`.

**Cost.** One more state is read for each other cluster in the archive. To go back to an ancestor on purpose takes `--despite-damage`.
