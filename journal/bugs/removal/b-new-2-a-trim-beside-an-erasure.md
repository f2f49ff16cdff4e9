# b-new-2: a job skipped a trimmed entry in silence, if the next in its batch was erased

2027-01-10. Fixed. Found by an independent random test of cursors against a model, on real processes. 8cebabb8 had it too.

**How it showed.** Offsets 0 and 1 were in one batch. Offset 1 was erased, a cursor was set to 0, and offset 0 was trimmed. The cursor's read got 410 until any collection had run, and then 200, every time.
Go's `Process` went on with no error. It took no fault. A read by prefix was told rightly.

**Cause.** A collection leaves one gap for neighbouring entries, whatever took them. A read of the stream called a batch's whole part of that gap erased, unless all of it lay below the stream's start.
The erasure was older than the cursor, so the job passed it.

**Fix.** `offerFreed` divides such a gap at the stream's start. It serves both places that worked out a freed gap's cause, and so the cleaner too.
Where a gap has several batches, the index of that point is not known, so the trimmed part reaches as far as it might have. A read may then get a needless "gone", but skips nothing.

I first thought of letting a trim count for erased entries as well. That would have left a read that asks to pass only erasures with the wrong cause.

**Test.** `TestATrimBesideAnErasedEntryStillStopsAJobOnceBothAreCollected`. The finder's script then held, as did its model, over 7,334 reads and 22 restarts.
The gap of several batches has no test. The simulator did not find this, and has not been taught it.

**Cost.** One more item for such a gap. No format changes.
