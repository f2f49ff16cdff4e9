# clients-3: a new job passed over removed entries in silence

**Found by** an independent test of the Go client. A job by prefix had come to index 101 when its stream was trimmed to 2,500. It wrote about 1,000 invoices for 3,000 bookings, with no error.

**Cause.** A cursor at 0 opens a read from the oldest, which skips removals, and `Process` kept that read as the cursor moved. The client watched only named streams that it had begun.
HTTP's reads and followers from a cursor at 0 went on too, with only a note.

**Fix.** Such a read [carries the position at which it began](../../decisions/removal/which-removals-a-read-is-told-of.md), and fails at any later removal. It is linearizable, so that an earlier one is not taken for later.
An HTTP follower that resumes by `Last-Event-ID` is held to the rule for any other place.

**Tests.** `TestANewJobStopsWhenATrimOvertakesIt`, `TestAnHTTPFollowerOfANewCursorStopsWhenATrimOvertakesIt`.

**Cost.** A new job that is slower than retention now stops, and must ask to skip.

## What an independent test of that fix found

**b-reads-3, a regression.** A follower of a cursor at 0 lost its connection after 2 of 12 entries, and got 410 for a trim from before it began. An EventSource gives up at that. The wrong guess was that "the rule for any other place" does no harm on resumption.
Now the event's ID carries the read's `Since`, after a `~`. Test: `TestAnHTTPFollowerOfANewCursorResumesPastOnlyWhatWasGoneWhenItBegan`.

**b-reads-9.** A job's first output was too large, so `Process` started over with a new `Since`, and skipped the 25 of 30 entries that had been trimmed meanwhile. Any failed first commit would do the same.
Now a worker keeps its first read's `Since` and starting index until it has caught up, or the cursor's generation changes. `Since` alone would not do, because a read from the oldest starts beyond the trim and never meets it. Those reads are linearizable.
Test: `TestANewJobThatStartsOverStopsAtOnlyWhatWasRemovedSinceItBegan`.

**b-reads-5.** Go's read of a topic from the oldest got 2 of a partition's 10 entries, and no error, since it heeded `Overtook` only in streams that it had begun. That list was a guess from before the mark existed, and is deleted.
So a slow read of a topic under retention now fails where it had skipped. Test: `TestAReadFromTheOldestFailsWhenOvertakenInAStreamThatItHasNotBegun`.

A worker's memory of its first read has since given way to [a `Since` in the cursor](b-reads-9-a-cursor-keeps-its-since.md).
