# clients-5 and cleaning-5: a read by prefix was stopped by other streams' removals

**Found by** independent tests of the Go client and of collections. After 200 streams `customer/NNN/cart` were deleted and collected, a read of `customer/007/orders` failed as gone (clients-5).
And a cursor was stopped by an unrelated topic's gap, because a stream of its own had been deleted *behind* it (cleaning-5).

**Cause.** All the gaps of a pack shared one list of names, with no indexes, which was shortened to prefixes beyond 64.

**Fix.** A pack lists *losses*: a stream, with the indexes and offsets of its first and last entry in one gap. A filtered read is told of those that it takes and has not passed, and stops at the first.
Only such reads and the next collection decode the list. An older pack's names stand for all of its gaps, as before.

**Why it is still bounded.** The list is copied for as long as the log lives. If it were always exact, 100,000 streams that take turns under retention would leave a name for every batch, for ever, and the disks would fill.
The streams' rows cannot stand in for it, since they have offsets and no indexes. So beyond a quarter of a pack's bytes it keeps one loss for each stream. A read to the end is then still stopped only if it has lost an entry, but perhaps at an earlier gap.
Beyond a whole pack's bytes, which is about 10,000 streams, it shortens names. There a read can still be stopped for nothing (K20, `TestAGapOfVeryManyStreamsConcernsNoOther`). None skips an entry in silence.
No bounded list can be exact. Each stream's name is a prefix that a read may ask for, so an exact list tells which of n streams lost an entry in the gap. That takes n bits, and n has no bound. A tighter encoding would only move the threshold.

**Tests.** `TestAReadIsToldOfARemovalIfAndOnlyIfItLostAnEntry`, `TestLossesStayFewAndForgetNoEntry`, `TestAnOlderDirectorysNamesStandForAllItsGaps`.

**Cost.** A field at the end of a directory. It is at most about 64 KiB with up to 2,500 streams, and 256 KiB with more, beside at most 256 KiB of entries. Every read of the directory fetches it. That was not timed.

## b-reads-2: with that fix, a prefix read from a time did skip in silence

**Found by** an independent test of the fix. Five entries of `p/2` and then one of `other` were trimmed and collected. A read of `p/` from a time before them answered 200, with no word of them.

**Cause.** A gap keeps only its latest time, so a read of the whole log from a time began at the gap's last index. While a gap concerned every name in its pack, that was enough to stop the read. Now that losses have indexes, its own lay behind it.
The range that a skipping read was told of was short in the same way.

**Fix.** A read that is filtered, or has asked to skip and be told, begins at the gap's first index. Any other still begins at its last.

**Test.** `TestAReadFromATimeInACollectedGapIsToldOfAllThatItLost`. The model's test had no starts by time, and the simulator's readers have no filters.

## b-reads-8: it was then stopped by its earlier losses in that gap

**Fix.** Each loss keeps the whole log's latest time as of its last entry. That time never falls, so a read begins after the last loss that is too early (`packs.SkipEarly`). Any loss that it still meets ends with an entry that it wanted.

**Tests.** `TestAReadFromATimeInACollectedGapIsToldOfNoEarlierLoss`, and `TestALossWithNoTimeIsNeverTakenForEarly`. The first draft gave an older pack's names the time 0, and would have skipped their gaps in silence.

**Cost.** A few bytes for each loss, at the end of the list.

**Left.** The range that a skipping read is told of can begin too early. What an earlier release collected has no times, and its entries are gone, so nothing can mend that.

## 2027-01-10: a window of time passed a collected gap in silence

**Found by** an independent stress test. `from_time=T&until=50`, over collected entries, gave 200 with no entries and no `removed`.

**Cause.** Two shortcuts that were each right alone. A plain read of the whole log from a time began at the gap's *last* index, since that was "enough to stop it". Later the HTTP door learned to [ignore a refusal beyond its `until`](b-reads-7-gone-beyond-until.md).
Go's `Until` had the same hole: a read that starts beyond its end is done.

**Fix.** The first shortcut is deleted, so every read from a time begins at `SkipEarly`. It saved one decoding of a list. `TestAReadFromATimeInACollectedGapIsToldOfAllThatItLost` has the case.

## 2027-01-10: an inquiry

K20 is fixed: at a shortened name the read asks the indexes of its own streams. See [the decision](../../decisions/reads/an-inquiry-before-gone.md).
