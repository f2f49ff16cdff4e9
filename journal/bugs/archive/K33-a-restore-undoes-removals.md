# K33: a restore undoes the latest removals

**Current.** A signed note keeps every change of users through a rescue, unless the archive was down. Removals of records can still be undone.

2027-01-09. Found by reading the manual and [the journal](../../decisions/archive/archive-retention.md).

**How it showed.** A topic that was deleted 5 s before the disaster came back. On real processes, a user who was removed 2 s before it read the restored log.

**Cause.** A removal is archived only with its segment, which waited for `segment_seconds`.

**Fix** (`upkeep/sealing.go`). A segment is sealed a second after a change of users, a topic's deletion, or any other removal of entries. Every replica sees those in the state, so a new leader seals too.
Each of the three kinds may hasten eight seals in a row, and then one in 20 s. Without that, a consumer that trims as it goes would make 86,400 segments a day. With one allowance for all, it could delay a user's removal.

**Tests.** `TestARestoreBringsBackNoDeletedTopic` and `TestARestoreBringsBackNoRemovedUserThoughTrimsNeverEnd` fail without it, and the real user is now refused.
The first was the marked test. It never sealed by age, which no config allows. It now has the default of 20 s, waits 2 s in place of 5, and tries a trim too.

**Cost.** Up to one more short segment in 20 s for each kind, whatever `segment_seconds` is. Retention's trims and compaction count as removals.

## After a run of changes

An independent test added users for 12 s on real processes, removed another, and lost every disk 5 s later. The archive was sound, and the removed user read the restored log, in both of two runs.
Additions used up the same allowance as removals.

Changes that take away a user, a password or an item of a user's rights are now a fourth kind, with an allowance of its own. I first thought that the state would have to tell them. But the table of users is never changed in place,
so upkeep compares it with the last that it saw, and no format changes. Every change of users still draws on the old allowance too, which covers a removal that a restarted replica did not see happen.
`TestARestoreBringsBackNoRemovedUserThoughManyWereJustAdded` fails without it. It costs one pass over the users at each change of them.

A run of removals, new passwords or trims still waits, and that is open.
`TestARestoreUndoesNoRemovalThatEndedALongRun` shows it with trims, and is expected to fail.

## What cannot be prevented

Cut the archive off. In run A a user is then removed, and in run B not. Every disk is lost. The archives are equal, so a restore gives one log for both, and B needs the user.
The cluster could only withhold A's answer until the archive is back. Deletions would then time out whenever the archive is down, though they had taken effect, and promise 5 would rest on it. That was not built.
`TestARestoreBringsBackNoTopicThatWasDeletedWhileTheArchiveWasDown` is expected to fail.

## 2027-01-10: an attempt that failed

The leader held the answer to a trim, a deletion or a change of users until the removal's segment was archived, and sealed that segment at once. After 3 s it answered "unknown". Appends never waited.
That took about 60 lines, and no change to a rescue or to any format.

It did close the gap. The long run of trims was no longer undone, and the deletion during an outage was answered as unknown. But in the lockstep cluster, with archive jobs of 200 ms:

| 50 trims, one after another | before | with the attempt |
| --- | --- | --- |
| each trim | 4 ms | 213 ms |
| segments sealed | 0 | 50 |
| objects added to the archive | 0 | 103 |

So any user who may trim could make several segments a second, each of which is allocated whole on every replica. `TestARestoreBringsBackNoRemovedUserThoughTrimsNeverEnd` forbids that, and failed with 70 segments
where it allows 20. Keeping the allowance would make each answer wait for up to 20 s. The attempt was taken out.

| what is left to try | what it needs |
| --- | --- |
| The same for users and topics' deletions only, which are rare | Those are then answered as unknown whenever the archive is behind, and on full disks, where no segment can be sealed. Trims stay open. |
| A small signed note of each removal, which a rescue applies | It seals nothing. But a note follows frames that are lost, so its command cannot be replayed as it is: its offsets may lie beyond the restored ends, and its stream's row may be on disk. The seed would have to carry the removals as requests, which the new leader decides before any node serves. A new leader must also write the notes that the last one owed before it answers a retry. |

The second is the cure. K33 is still open.

The code of that attempt is kept as [a patch](K33-answer-once-archived.patch).

## 2027-01-10: a note of the users

That cure is built for users, which are the part that lets somebody in. They need none of the hard parts above: the table is small, whole in every state, and names no offsets.

- The leader puts the whole table in the archive at each change that is not yet archived (`upkeep/users_note.go`). It goes by the state alone, so a new leader owes what the last one did.
- The answer waits for that upload, and for no seal. It waits 2 s at most, and not at all after an upload has failed, since an outage of the archive must not make a revocation look failed. Kafka's grants and quotas never wait.
- A rescue takes the latest note beyond its log (`rescue/users.go`). The new cluster's first frame logs the difference, so no node ever serves the old users.

| option | verdict |
| --- | --- |
| Change the users in the seed's state | No frame would record it, so a later replay of the archive would get other users. Not built. |
| Take only removals from the note | If the lost part had added one admin and removed another, none would be left. Not built. |
| One object for the cluster | A deposed leader's late upload would replace a newer note. Each replica has its own, so none is ever deleted either. |
| Upload the open segment as far as it is committed | It would cover records too. But a seed's frames must be in a whole segment or on a survivor, and an erasure would have more objects to find. Not built. |

A note with a bad signature is never used, even with `--trust-unsigned`, since it could name any password. Whoever can delete a note can still undo its changes, as with a segment.
The separate allowance of seals for revocations has gone. Each change costs one upload of the table, which is 8 MiB at most. On three secured replicas with a directory for an archive, a user was removed after 29 other changes, and all were killed at once. The restored cluster had that user before this change, and not after it. The wait was lost in the noise of a crowded machine, and was not timed on S3.

**Tests.** `TestARescueUndoesNoChangeOfUsersThatWasAnswered`, `TestARescueTakesNoForgedNoteOfUsers` and `TestAUserIsRemovedAtOnceWhileTheArchiveIsDown`. Each of the simulator's rescues checks the new cluster's users, and `rescue-undoes-a-revocation` is planted.
