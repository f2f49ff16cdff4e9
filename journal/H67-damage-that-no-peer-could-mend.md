# H67: a rebuild waited for ever on damage that no peer could mend

2027-01-06. Fixed. No release had it.

**How it showed.** An independent tester of [L62's fix](L62-new-replicas-passed-over-a-damaged-object.md) found it on real processes. An object rotted after every replica had dropped it. A learner that kept everything fetched its sound beginning, and stuck.
Any voter that was then emptied stayed lost, though it did not want that segment, and it dropped nothing more.

**Cause.** It took the learner's first frame for a copy of the whole segment, and so waited for a mend that nobody could make.

**Fix** (`upkeep/passing.go`). It passes over a segment once the fill has looked for the missing part on every peer and in the archive, in vain.

**Test.** `TestANewReplicaPassesOverDamageThatNoPeerCanMend` fails without the fix. The tester's case now passes.

**Cost.** Such a rebuild takes five rounds of that search longer than before L62's fix.
