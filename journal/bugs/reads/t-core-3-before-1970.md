# t-core-3: a read from a time before 1970 skipped entries

2027-01-09

**Found by** an independent test of the core against every promise.

**How it showed.** Entries dated 1965 and 1975 were saved. A read from 1960 answered 200, with only the second.

**Cause.** A read's start is one unsigned number, whether it is an index, an offset or a time. Go's `AtTime` and HTTP's `from_time` each raised a negative time to 0 to fit it, though appends take such times.
HTTP then skipped entries, and Go, which takes 0 for no time at all, gave earlier ones.

**Fix.** Both pass it on as it is. The replica, and both clients' filters, already read it as signed.

**Test.** `TestAReadCanStartBefore1970`, in test.

## b-reads-8: what that fix left

An independent test of it found that Go's reader still took the time 0 for none, and so gave earlier entries, and that HTTP refused `from_time=-5`. The reader now keeps "none" apart, and HTTP parses a signed number.
Test: `TestAReadCanStartAtAnyMillisecondAround1970`.

**Still open.** A read from before 1970 fails as gone at a removed entry that is dated earlier still. The index's running time starts at 0, so such a read starts at the stream's first entry.

**A failed attempt.** Starting that time at the first batch's own cured the test. But a replica then panics on an index block that the old rule made from such a batch: "an index block holds what this replica would have packed".
So an old log with such a stream would not replay. A cure needs the log to say from where the new rule holds, for the rebuilding of blocks and for collections too. That was not built. Test: `TestAReadFromBefore1970IsNotStoppedByAnEarlierEntrysRemoval`.

Nor can the reader look at the removed batch's own date instead. That would pass the test, but only until the batch is collected.

## 2027-01-10: an inquiry

Such a read still stops, but says that the node cannot tell whether it has lost anything. Its marked test was replaced by `TestAReadFromBefore1970IsNotToldThatItLostAnEarlierEntry`. See [the decision](../../decisions/reads/an-inquiry-before-gone.md).
