# L65: a second restore did not stop a cluster that had archived nothing

**How it showed.** A was restored as B, which was lost before it had archived a segment. As the runbook says, C was restored with A's ID. Three replicas of B that had been
taken for dead came back, reached C, and went on acknowledging appends. Found by an independent tester of the operator's tools.

**Cause.** A cluster stops the replicas of those that wrote frames of its log. None of B's was kept, and there was no other way to name it.

**Fix.** The config's new key `forebears` names such clusters. `restore` finds the candidates by their anchors in the archive, and prints the line to add.
It does not add them by itself. An anchor does not say which log its cluster carried on from, and one that only shares the archive must not be stopped.
So an operator who skips that step has no more protection than before.

**Test.** `TestAClusterThatArchivedNothingCanBeNamedAsAForebear`.

**Cost.** One more step in such a restore. Earlier releases do not know the key. No format changes.
