# L32: a frame was given up though the archive had it

2027-01-05

**How it showed.** In the [rescue stories](../../decisions/archive/rescue-stories.md), with nothing reverted. A segment was uploaded and not yet recorded, because an earlier one was absent or damaged, and the survivor
had lost a frame of it. The report called that frame whole "neither here nor in the archive". The new cluster did not look there either, so `give-up` offered it.

**Cause.** Both took the archive to end where the log's record of it ends.

**Fix** (`spares` in `rescue/gaps.go`). A gap is looked for in such segments. The seed carries what is found, as it does a frame with a damaged seal, and `found` writes it on the survivors.
The segment must be whole, agree with the log's terms, with the survivors and with the index, and with security be signed.
A survivor that has never been started has no key to seal a frame with. If all are such, the report says that the archive has the frame, and what to do.

**Test.** `TestAFrameThatOnlyAnUnrecordedSegmentHasIsKept`.

**Cost.** The seed grows by those frames. Its format is the same.

**Review.** An independent review found that nothing had to show the segment to be this log's: [L43](L43-a-spare-frame-of-the-other-side.md).
