# L17: one lost archived segment made most earlier entries unreadable

**How it showed.** Without the object of one segment, 17 of 20 sampled entries in other, whole segments could not be read.

**Cause.** The index is in the log, and a block is the only way to the blocks and batches beneath it. Also, a read fetched its batches
together, so one lost batch failed those before it.

**Fix.** A read that needs a lost block has the feed make a stand-in for it (`index/rebuild.go`, `feed/rebuild.go`). That reads the log
backward from the lost block, and leaps over whatever a surviving block covers. Reads by index, offset and time then work as before, and
fail only on coming to an entry that is lost. A read that has met a loss takes one segment at a time. The real block is always tried first,
so an object that is put back is used at once. No format changed, so this works on old archives.

**Test.** `TestALostSegmentCostsOnlyItsOwnEntries` loses each segment, and pairs of them, and starts a read at every entry in five ways.
`TestAnIndexBlockThatIsGivenUpHidesNoEntry` does the like with no archive.

**Cost.** A stand-in is made again after a restart, and after an hour, or [sooner if a read meets a hole in it](H45-a-mended-hole-stayed-for-an-hour.md). For the whole log or a busy stream that reads a segment or two for each
child of the block. For a quiet stream it reads the log back to that stream's previous block, which can be far. Meanwhile its reads are
refused as unavailable. With two lost segments, a search by time between them may be refused, since the times of lost entries are unknown.
It covers what is lost in the archive, and what an operator has given up.

**Review.** An independent review drew 150 logs with wide and repeated streams, several appends in a frame, deletion before the archive, and up to four lost or
damaged segments. None of their reads, 150 for each, skipped an entry, and each that began in a whole segment of one stream or the whole log gave its entry.
