# H67: a rebuild waited for ever on damage that no peer could mend

What this leaves open was ended by [the scrubber](../../decisions/archive/one-scrubber.md).

2027-01-06. Open. `e42393b` does not have it: it is the price of the fix of L62, which lost entries.

**How it showed.** An independent test of [L62's fix](../archive/L62-new-replicas-passed-over-a-damaged-object.md) found it on real processes. An object rotted after every replica had dropped it. A learner that kept everything fetched its sound beginning, and stuck.
Any voter that was then emptied stayed lost, though it did not want that segment, and it dropped nothing more.

**Cause.** It took the learner's first frame for a copy of the whole segment, and so waited for a mend that nobody could make.

**Tried, and undone.** It passed over a segment once the fill had looked for the missing part on every peer and in the archive, in vain. That cured the finder's case, and lost entries in two ways: [L67](L67-silent-peers-counted-as-lacking.md) and [L68](../archive/L68-one-lost-frame-excused-a-segment.md).
A sound cure needs a peer to say which parts of a segment it has, which no message does yet. So the replica waits, and `status` says what it cannot find. To remove the learner ends the wait.

**Test.** `TestANewReplicaPassesOverDamageThatNoPeerCanMend` is expected to fail.

**Without a learner.** Another independent test found that two replicas which catch up together can take each other for the holder, if an object that both missed has rotted. Both then wait, and drop nothing more,
though their settings equal the others'. Only the object from a backup is known to end that. The test does not show this form.
