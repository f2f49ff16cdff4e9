# clients-3: a new job passed over removed entries in silence

**Found by** an independent test of the Go client. A job by prefix had come to index 101 when its stream was trimmed to 2,500. It wrote about 1,000 invoices for 3,000 bookings, with no error.

**Cause.** A cursor at 0 opens a read from the oldest, which skips removals, and `Process` kept that read as the cursor moved. The client watched only named streams that it had begun.
HTTP's reads and followers from a cursor at 0 went on too, with only a note.

**Fix.** Such a read [carries the position at which it began](which-removals-a-read-is-told-of.md), and fails at any later removal. It is linearizable, so that an earlier one is not taken for later.
An HTTP follower that resumes by `Last-Event-ID` is held to the rule for any other place.

**Tests.** `TestANewJobStopsWhenATrimOvertakesIt`, `TestAnHTTPFollowerOfANewCursorStopsWhenATrimOvertakesIt`.

**Cost.** A new job that is slower than retention now stops, and must ask to skip.
