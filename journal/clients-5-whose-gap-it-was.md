# clients-5 and cleaning-5: a read by prefix was stopped by other streams' removals

**Found by** independent tests of the Go client and of collections. After 200 streams `customer/NNN/cart` were deleted and collected, a read of `customer/007/orders` failed as gone (clients-5).
And a cursor was stopped by an unrelated topic's gap, because a stream of its own had been deleted *behind* it (cleaning-5).

**Cause.** All the gaps of a pack shared one list of names, with no indexes, which was shortened to prefixes beyond 64.

**Fix.** A pack lists *losses*: a stream, with the indexes and offsets of its first and last entry in one gap. A filtered read is told of those that it takes and has not passed, and stops at the first.
Only such reads and the next collection decode the list. An older pack's names stand for all of its gaps, as before.

**Why it is still bounded.** The list is copied for as long as the log lives. If it were always exact, 100,000 streams that take turns under retention would leave a name for every batch, for ever, and the disks would fill.
The streams' rows cannot stand in for it, since they have offsets and no indexes. So beyond a quarter of a pack's bytes it keeps one loss for each stream. A read to the end is then still stopped only if it has lost an entry, but perhaps at an earlier gap.
Beyond a whole pack's bytes, which is about 10,000 streams, it shortens names. There a read can still be stopped for nothing (K20, `TestAGapOfVeryManyStreamsConcernsNoOther`). None skips an entry in silence.

**Tests.** `TestAReadIsToldOfARemovalIfAndOnlyIfItLostAnEntry`, `TestLossesStayFewAndForgetNoEntry`, `TestAnOlderDirectorysNamesStandForAllItsGaps`.

**Cost.** A field at the end of a directory. It is at most about 64 KiB with up to 2,500 streams, and 256 KiB with more, beside at most 256 KiB of entries. Every read of the directory fetches it. That was not timed.
