# C20: workers that select different streams skip each other's entries

2027-01-09. **Open.** Found by reading the documents for advice that hides an unsafe default.

**How it showed.** The manual says that all of a group's workers must select the same streams. Nothing checks it, so a rolling change of a job's streams skips entries in silence.

**Cause,** from reading. A cursor is a position in the whole log, and does not record what was selected.

**To try.** No fix has been built. Keep a digest of the selection with the cursor, and refuse a worker that has another.

**Test.** `TestAWorkerWithOtherStreamsSkipsNothingOfItsJob`.
