# L65: a second restore did not stop a cluster that had archived nothing

**How it showed.** A was restored as B, which was lost before it had archived a segment. As the runbook says, C was restored with A's ID. Three replicas of B that had been
taken for dead came back, reached C, and went on acknowledging appends. Found by an independent test of the operator's tools.

**Cause.** A cluster stops the replicas of those that wrote frames of its log. None of B's was kept, and there was no other way to name it.

**Fix.** The config's new key `forebears` names such clusters. `restore` finds the candidates by their anchors in the archive, and prints the line to add.
An anchor does not say which log its cluster carried on from, and one that only shares the archive must not be stopped. So that alone protected only an operator who added the line.

Now `found --seed` leaves a note in the archive that names the dead cluster (`internal/core/storage/rescue/descent.go`). It also reads the notes, and keeps in the data directory each other
cluster that carried on from the same history and has archived no state. The replica stops those as it does any forebear. A note is not signed, so it is no part of the log's history and makes
nobody's signatures count. With security, `found` refuses until the operator has put that cluster in `security.forebears`.

**Tests.** `TestAClusterThatArchivedNothingCanBeNamedAsAForebear`, `TestAFounderLearnsOfYoungForebearsAndOfNoOtherCluster`, `TestASecondRestoreStopsAClusterThatArchivedNothing`.

**Cost.** `found --seed` lists the anchors and writes one small object, and waits for an archive that hangs until that times out. One more kind of name in the archive and in the data directory,
which earlier releases ignore. They do not know the key. Of two young clusters from one history, the later now stops the earlier if it has the address of one of that one's members.

## What is left

A cluster that e42393b founded left no note. Its anchors are the same as those of a cluster that was restored from another log in the same archive, so only the operator can tell.
`TestAYoungForebearThatLeftNoNoteIsFound` is expected to fail. The config's line is also needed if the archive did not answer at either founding, if `found` was cut short just as it ended, and on a replica that
is rebuilt or added later.

**Since then.** [Drawn identities](../../decisions/recovery/drawn-identities.md) closed what this entry left open, and says which of its tests were replaced.
