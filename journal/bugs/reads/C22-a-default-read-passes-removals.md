# C22: a default read passes over removed entries

**Current.** A read from the oldest entry still begins with what is left, and now reports what it began after.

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

## 2027-01-10: fixed, by reporting and not by failing

The wrong guess above was that a read must either fail or say nothing. An independent review pointed out that it can go on and tell.

| option (the others by reasoning) | why or why not |
| --- | --- |
| Begin at index 0, and skip | Exact, and no new field. But every default read would walk the oldest part of the index, which is in the archive, and under `delete_old` every deleted pack. |
| Begin the first message at 0 | A follower's first ID would then lead back into deleted entries. |
| A count of skipped entries in Go's `Entry` | A read by prefix cannot count what a collection dropped. |
| **A list of its own in the first message, and a flag in `Entry`** | The search for the start already knows that it passed something, so it reads nothing more. |

The range runs from index 0 to the read's start, so it is too wide, but no entry in it is left. With several streams, one can be named though its trimmed entries all lie later, where they are reported again.
HTTP gives it as `removed`, Go to `OnRemoved` and as `Entry.FollowsRemoval`, and `tideline read` as a line on standard error. Kafka's consumers already see the start offset.

**Cost.** One byte in each message of entries, and eight in Go's `Entry`.

**Tests.** The marked test wanted `ErrGone`, and was replaced by one of the same name that wants the report. The model in `TestAReadIsToldOfARemovalIfAndOnlyIfItLostAnEntry` now covers reads from the oldest, and so does the simulator (the planted bug `earlier-trim-untold`).
