# W55: an HTTP read by time began before its entry

2027-01-06. Fixed. `e42393b` has it.

**How it showed.** Two independent tests, of the operator's tools and of the clients, each found it on real processes. Of one append with entries dated 1000 and 2000, `from_time=2000` gave both. docs/http.md promises the first that is dated so late.

**Cause.** The replica's index finds the append, and the door passed all of it on.

**Fix** (`web/read.go`). A read or a subscription holds entries back until the first that is dated so late. The Go client's `AtTime` promises the append, and is unchanged.

**Test.** `TestAnHTTPReadByTimeStartsWithinAnAppend` is the finder's case, and fails without the fix.

**Cost.** None in speed. A subscription from a time that no entry has reached now sends nothing until one does.

**Review.** An independent test's 27 reads by time were right. A subscription that is cut off before its first entry resumes by its index, as any does, and so could still get the earlier entries of that append.

**That too is fixed** (2027-01-08). The first event's ID now ends in `@` and the time, and a subscription that resumes from it holds entries back again. Later IDs have no time, since an
entry that is dated earlier but follows the first belongs to the subscription. Taking the time from the URL on every resumption would have dropped those, and leaving out the first
ID would have lost the check of the history. `TestASubscriptionByTimeNeverResumesTooEarly` resumes from each ID.

The claim above about the Go client was wrong for a time yet to come: `AtTime` with `Follow` began at the end and gave all that followed. It now skips batches until one has reached the time.
