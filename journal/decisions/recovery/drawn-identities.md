# Drawn identities, and a record of succession

2027-01-08. This closes [L11](../../bugs/recovery/L11-founded-again.md), [L65](../../bugs/archive/L65-a-forebear-that-left-no-frame.md), [H72](../../bugs/recovery/H72-a-late-founder-stops-a-later-cluster.md) and [H30](../../bugs/recovery/H30-a-sole-voter-adopts-a-mount-point.md).

**The problem.** Each had an expected failure, and they had one cause: a file that can be copied, or a directory that happens to exist, was taken on trust. A copied config founded a second log that Kafka and HTTP clients
could not tell from the first. A copied seed started one on three empty disks. Notes of descent had no order, and lived in one directory. A replica marked whatever was at its archive's path.

## Tying a founding to its disks

| option | verdict |
| --- | --- |
| Format each disk, gather the IDs, and list them in the config or seed. | Sound, and needs no archive. But it adds a round of copying between all machines, in the middle of a disaster. Not built. |
| Have `found` talk to the other founders. | A copy on other machines talks to its own founders just as well. Not built. |
| Wait for every founder of a seed. | Tried earlier: a forced restart must resume with a majority. Five fresh disks would pass too. |
| Each disk draws an ID, and claims its replica's number in the archive with a create-if-absent put. | Built (`store/claim.go`). It adds no step. |
| Without an archive, the first leader needs the vote of one survivor, the *sponsor*. | Built (`raft/founding.go`). Such a seed already founds that replica only on its own disk, and part of the log is nowhere else. |

The disk keeps its ID as a file's name until it is founded, so a `found` that is cut short can be repeated there. A directory that will be refused claims nothing.
The sponsor is one replica, since "any survivor" would let two survivors sponsor a log each. It is needed until a frame is *committed*: one that is only written may be all that a stray disk has.

Machines that reach neither the archive nor a peer can still found a log from a copied config. The old proof of that stands. So the first term, which was already drawn at random, is now part of the identity that every
protocol states (`wire.LogIdentity`). A drawn cluster ID would have meant new certificates after each founding. Two foundings share an identity once in 10^9. Kafka's protocol states the ID, and has no way to turn a client away.

Such a log might be given the archive later. To claim the folder at the first upload would let the busier log win, so voters claim it at the first commit.

**A wrong guess.** A claim first tried to create, and read only if that failed. Three tests that forbid any write to an existing name failed. It now reads first, which also costs less.

**What is left.** With no archive, a copy of the seed *and* of the sponsor's disk starts a second log, with its own identity. And a machine that was imaged between `found` and its first vote has the right disk ID, so
claims do not make a seeded majority proven. Under strict recovery it waits for the rest, or for `tideline resume`.

## Succession

A rescue creates `.successions/N+1` after reading all up to N, so of two at once one fails. The numbers run through the whole archive. Numbers for each log would need its first cluster's ID, which a survivor without a
checkpoint may not know. A record lists all predecessors, so losing an old one loses nothing. The seed's state carries the list, and so reaches rebuilt replicas in snapshots.

That deleted the notes' writer, the files in the data directory, the config's `forebears`, and the rule that only a cluster with no archived state is stopped. `--predecessor` remains for clusters that the archive never heard of.

The costs: `found --seed` needs the archive, where it used to warn. A forced restart beside a dead archive must leave it out of its config. A seed that is made only to see the report overtakes the one before, unless it is a rehearsal.
Older seeds are refused. A majority of a dead cluster that reaches neither the archive nor its successor still cannot be stopped.

## The marker

`found`, `mark-archive`, and a rescue that finds its log there write it. H30's entry had rejected this because a cluster that has yet to seal a segment would stop archiving. It does, and says which command to run,
and it drops nothing meanwhile. A sole voter that is *founded* beside an empty mount point still marks that.

## Tests that changed

| test | why |
| --- | --- |
| `TestFoundersThatListNoRealMemberStartNoSecondLog` | It asked for what is proved impossible. `TestFoundersThatListNoRealMemberDrawAnotherIdentity`, `TestNoClientTakesALogFromACopiedConfigForTheFirst`, `TestACopiedConfigFoundsNoSecondDisk` and `TestASecondFoundingArchivesNothingInTheFirstsFolder` replace it. |
| `TestTwoSeedingsNeverMix` | Its second log no longer starts. It now also copies the sponsor's disk, and asserts the same. |
| `TestPlantingASeedAgainDoesNotOverwriteTheArchive` | Likewise. It deletes the disks' claims first. |
| The three tests of notes | `succession_test.go` asks the same of records, and more. |
| `TestAYoungForebearThatLeftNoNoteIsFound` | It was about a founder running e42393b, which left nothing to go by. `TestEveryReplicaKnowsOfAPredecessorThatLeftNoFrame` replaces it. |
| `TestASeedOfVersion4IsStillPlanted`, and the promises' round `seeds` | Old seeds, and recorded ones without their archive, must now be refused. The round makes no old seed, since no old program reads its directory. |
| `TestAnUnmountedArchiveTakesNoSegments` | It allowed a marker beneath the mount point, and now allows nothing. |
| Those in `test/releases`, and the promises' upgrades and `last-copy` | They take the two new steps of an upgrade: `mark-archive`, and `--trust-unsigned` for an archive that only an old release wrote. |
