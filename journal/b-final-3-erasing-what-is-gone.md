# b-final-3: to erase what is already gone stops a new job

2027-01-09. **Open.** Found by an independent random test of cursors, on real processes. It is older than [the outsets](t-go-3-jobs-stuck-as-gone.md).

**How it shows.** An entry is erased, a cursor is set to 0, and the erasure is repeated. The cursor's read gets 410, though it has lost nothing: 3 of 3 times, and 0 of 3 without the repeat. An erasure of a trimmed entry does the same.

**Cause,** from reading. `noteErasure` keeps the ranges that were asked for, whether or not they still held anything.

**To try.** No fix has been built. Leave out what lies below the stream's start, or is erased already.

**Test.** None yet.
