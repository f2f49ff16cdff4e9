# t-last-1: a trim of what was erased stopped a new job

2027-01-09. Fixed. First seen once, in an upgrade under faults. Two independent tests, of every promise and of cursors, then traced it at 4e4c1647.

**How it showed.** Erase a stream's first entry by its key, and set a cursor to 0. Then trim that entry, or erase it again by offset, which trims first. The cursor's read got 410,
though it had lost nothing: 21 of 24 reads, and none of 24 without the last step.

**Cause.** A node remembered each stream's last trim, and took it to have removed something live. [b-final-3](b-final-3-erasing-what-is-gone.md) had cured that mistake only for erasures.

**Fix.** `dateTrim` dates a trim that erasures had left nothing to take by the latest of those, or by the trim before it.

**Wrong guesses.** That the upgrade or the faults mattered. And that such a trim could simply go unrecorded, or keep the earlier trim's date: the feed may ask only about the last
entry before the stream's start, so a read would then have passed an earlier entry's later erasure in silence.

**Tests.** `TestToTrimWhatIsErasedStopsNoNewJob`, and `TestATrimIsNewJustIfAnEntryBeforeItsEndWentLater`, which compares 3,000 random histories with a model. The finder's script then had none of 24 reads refused.

**Cost.** Each trim passes twice over up to 4,096 remembered erasures. That was not timed. No format changes.

**Left.** A trim of records that compaction had superseded still counts as new.
