# C22: a default read passes over removed entries

2027-01-09. Found by reading the documents for advice that hides an unsafe default.

**How it showed.** A Go read with no `From` begins at what is left, and says nothing of what was removed. A cursor does not hold back retention. A job's cursor at 0 [now stops as gone](clients-3-a-new-job-skipped-in-silence.md).

**Cause,** from reading. A `From` of zero means both "the start" and "the oldest that is left". See [which removals a read is told of](../../decisions/removal/which-removals-a-read-is-told-of.md).

**Fix.** Such a read failed at a removal that overtook it only if it named its streams. Now one of a prefix or of the whole log does too.

**Not changed.** It still begins with what is left, which is what a zero `From` is documented to ask for. `AtIndex(0)` asks for everything. Nor does a cursor hold back retention: one forgotten job would fill the disks. It stops as gone.

**Test.** `TestADefaultReadFailsWhenARemovalOvertakesIt`.

**Still open.** `TestADefaultReadTellsOfEntriesThatWereRemovedAheadOfIt` wants `ErrGone` for a trim from before the read. The fix deleted it. A second check found that the new test has another case, so it is back, and marked.
To fail there would fail every default read of a log that ever had a trim, and contradicts `TestAReadIsToldOfARemovalIfAndOnlyIfItLostAnEntry`.

**Cost.** A read of the whole log that is slower than retention must set `OnRemoved`.

**A failed attempt.** A default read was given a `Since` of 1, so that every removal overtakes it. The marked test passed. `TestAReadIsToldOfARemovalIfAndOnlyIfItLostAnEntry` and `TestADefaultReadFailsWhenARemovalOvertakesIt` failed, since a read of a trimmed log gave nothing.
The last release says that the zero `Start` is "the oldest entry that has not been deleted". The marked test's query is that one, and no answer can be both.

## t-all-2: the advice was wrong

An independent test of every promise found that `OnRemoved` alone does not help a read of named streams. It begins after their trims, as in the last release, and so passes over nothing. The README and topics.md said otherwise, and were corrected.
The reads were not changed. Every `tideline read` of a topic with retention would begin by reporting a loss.
