# W20: after an upgrade, replicas would archive different bytes for one state

What this leaves open was ended by [the scrubber](../../decisions/archive/one-scrubber.md).

**How it showed.** An independent review upgraded five replicas from a6f969f, of which one had an older checkpoint, and encoded each one's state at the same frame.
That one's differed. Two replicas may upload one state, and the log records the hash of only one copy, so a restore could call a true state edited. That itself was not seen.

**Cause.** a6f969f recorded no sizes of segments. Each replica began its list at its own checkpoint, and the lists never came to agree.

**Fix.** The list now begins with the first frame of a later release. Since 373dcb2 has already made lists that differ, a state in the archive also leaves out any list
that does not reach back to the log's start.

**Tests.** `TestReplicasThatKnowDifferentSizesArchiveTheSameBytes` and `TestSizesBeginWithTheFirstFrameOfALaterRelease`, which failed before. The first case was run again, and the states were the same.

**Cost.** After a restore of a log that a6f969f began, retention takes the older segments to have the present size. And one difference remains: a replica that came to 373dcb2
with no checkpoint beyond the first segment, beside others that had one, has a whole list and archives it.

**Review.** An independent review found no new difference. A restore hashes a state's bytes as they are in the archive, so what 373dcb2 wrote still matches.

## States that differ are both kept

That replica's state looks like one of a log that 373dcb2 began. To leave the sizes out of all those would make the bytes agree, but a cluster restored from one would then guess them, and could overfill
its disks if `segment_mb` had been lowered. Nor are sizes all that can differ: a replica that replays a6f969f's frames notes what they forgot of producers, and one that reads its checkpoint cannot.

**Fix.** The harm came from one upload overwriting the other. In a log that a6f969f may have begun, going by its first term, each state now also goes up under a name with its hash (`store.StateCopyName`). If the state under the plain name is not the
one that the log records, a restore reads the copy that is. It reports nothing if the other has a copy too. It trusts only bytes with the recorded hash, as before. One record is enough, since two segments can go up with different states of one frame.
Where an earlier release made the uploads there is no copy. The restore then starts from an earlier state: see [below](#what-an-earlier-release-uploaded).

**Tests.** `TestAStateThatTwoReplicasArchivedDifferentlyIsNotCalledEdited` fails without the fix. It replaces a test that asked for equal bytes, which they still are not. `TestNeitherCopyOfAStateIsUsedIfItWasEdited` covers an editor.

**Cost.** Such a log's states take twice the room in the archive, which is at most about a 64th of the log more. The archive has one more kind of object, which earlier releases ignore.

**Review.** An independent review found no fault, by reading. A copy is read only for a hash that the log records, and is checked against it, so an editor gains nothing by adding one. The copy goes up before the plain name.

## What an earlier release uploaded

With no copy, the state was `DAMAGE`, and no seed was written without `--despite-damage`, though nothing was lost. But the replay from the earlier state passes that very frame, and so can check it.

**Fix** (`clearSuspects`). If the state says there what the replay says of the log, its index and its streams (`Snapshot.Gist`), it is listed as `UNUSED`. Otherwise it is `DAMAGE`, as before. It is never used.

**Tests.** `TestAStateThatAnEarlierReleaseArchivedTwiceIsNotCalledEdited` was expected to fail, and now passes. `TestAnEditedStateDoesNotPassForAnotherReplicasCopy` covers an editor.
`TestStatesAndFramesOfTheOlderVersionsAreRead` checks that the gist is the same from each of a6f969f's checkpoints, and from none.

**Cost.** In such a log, an edit to a state's clients, producers, topics or groups is listed as `UNUSED`, and not as `DAMAGE`. True states can differ there.

## What is left

If the replay cannot reach the state, because an earlier segment is lost or was given up, the restore ends at that hole. The log records a hash of bytes that no longer exist, and the bytes that do are just what an editor
would leave, so to use them would break the promise that an edited object is never used. A signature could tell them apart, but only ae7ce19 with security made any, and that is not built.
`TestAStateThatAnEarlierReleaseArchivedTwiceStillBridgesAHole` is expected to fail.
