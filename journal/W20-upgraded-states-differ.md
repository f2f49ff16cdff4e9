# W20: after an upgrade, replicas would archive different bytes for one state

**How it showed.** An independent review upgraded five replicas from a6f969f, of which one had an older checkpoint, and encoded each one's state at the same frame.
That one's differed. Two replicas may upload one state, and the log records the hash of only one copy, so a restore could call a true state edited. That itself was not seen.

**Cause.** a6f969f recorded no sizes of segments. Each replica began its list at its own checkpoint, and the lists never came to agree.

**Fix.** The list now begins with the first frame of a later release. Since 373dcb2 has already made lists that differ, a state in the archive also leaves out any list
that does not reach back to the log's start.

**Tests.** `TestReplicasThatKnowDifferentSizesArchiveTheSameBytes` and `TestSizesBeginWithTheFirstFrameOfALaterRelease`, which failed before. The first case was run again, and the states were the same.

**Cost.** After a restore of a log that a6f969f began, retention takes the older segments to have the present size. And one difference is left: a replica that came to 373dcb2
with no checkpoint beyond the first segment, beside others that had one, has a whole list and archives it.

**Review.** An independent review found no new difference. A restore hashes a state's bytes as they are in the archive, so what 373dcb2 wrote still matches.
The difference that is left is shown by `TestAReplicaWithAWholeListOfSizesArchivesTheSameBytes`, which is expected to fail. That replica's state looks like one
of a log that 373dcb2 began. To leave the sizes out of all those would cure it, but a cluster restored from one would then guess them, and could overfill
its disks if `segment_mb` had been lowered. That is worse than a longer replay.
