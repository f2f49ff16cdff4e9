package ledger

import (
	"bytes"
	"cmp"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"tideline/internal/core/storage/packs"
	"tideline/internal/core/wire"
	"tideline/internal/sim/failure"
)

// Cleaning judges each pass of the cleaner by what its packs hold, against the full log, the settings and the true time. It takes from
// the product only the format of a pack's directory.
type Cleaning struct {
	ledger *Ledger
	passes map[uint64]*pass
	copies []*sealed // The packs' frames.
	// collections has the first and last of those for each pass, oldest first.
	collections []wire.Span
	// HasRebased says that some pass has ended.
	HasRebased bool

	asked    map[string][]wire.OffsetRange
	erasures [][][]byte // The values that each has taken.
	// Erased is how many of them the log calls complete.
	Erased   int
	mayBlank int // So many may be blanked.
	// MostCut is the furthest that any frame, committed or not, has collected the log.
	MostCut wire.Segment
}

// pass is what the committed packs of one have held so far.
type pass struct {
	firstAt wire.Position
	end     wire.Offset
	entries map[wire.Index]bool   // Of the trimmed topic.
	sizes   map[wire.Index]int    // Of its batches and pieces.
	batches map[wire.Index]uint32 // The digests of the others.
}

// Erasures is how many are committed.
func (c *Cleaning) Erasures() int { return len(c.erasures) }

// ErasedValues lists what the first so many erasures must have destroyed: their own entries, and all that were removed before them.
func (c *Cleaning) ErasedValues(count int) [][]byte { return slices.Concat(c.erasures[:count]...) }

func (c *Cleaning) noteSealed(command wire.Command) {
	removals := &c.ledger.removals
	switch command := command.(type) {
	case *wire.Erase:
		removals.partition(command.Stream).sealedGaps = append(removals.partition(command.Stream).sealedGaps, command.Ranges...)
	case *wire.Pack:
		if command.Stream == "" {
			c.MostCut = max(c.MostCut, command.Began.Segment())
			return
		}
		items, _ := packs.Items(command)
		for _, item := range items {
			if p := removals.partition(command.Stream); item.IsGap() {
				p.sealedGaps = append(p.sealedGaps, wire.OffsetRange{From: item.FirstOffset, Until: item.End.Offset})
			}
		}
	}
}

func (c *Cleaning) erase(command *wire.Erase, frame *sealed) {
	l := c.ledger
	for _, one := range command.Ranges {
		if !slices.Contains(c.asked[command.Stream], one) {
			l.fail(failure.DeletedByRule, "the frame %v erases %v of %q", frame.LogID(), one, command.Stream)
		}
	}
	var values [][]byte
	for stream, p := range l.removals.partitions {
		start := l.Start(stream, frame.Start())
		for i := range p.entries {
			entry := &p.entries[i]
			if stream == command.Stream && command.Ranges.Has(entry.Offset) && entry.erasedBy == 0 {
				entry.erasedBy, entry.erasedAfter = frame.End(), frame.EndIndex()
			}
			if entry.erasure == 0 && (entry.erasedBy > 0 || entry.superseded || entry.Offset < start) {
				entry.erasure, values = len(c.erasures)+1, append(values, entry.Value)
			}
		}
	}
	slices.SortFunc(values, bytes.Compare)
	c.erasures = append(c.erasures, values)
}

func (c *Cleaning) add(pack *wire.Pack, frame *sealed) {
	l := c.ledger
	if pack.Number == 0 {
		c.passes[pack.Pass] = &pass{
			firstAt: frame.Start(), entries: map[wire.Index]bool{}, sizes: map[wire.Index]int{}, batches: map[wire.Index]uint32{},
		}
	}
	sofar := c.passes[pack.Pass]
	if old := l.removals.partitions[pack.Stream]; pack.Number == 0 && pack.Extends != 0 {
		sofar.firstAt, sofar.end, sofar.entries, sofar.sizes = old.baseAt, old.baseEnd, maps.Clone(old.base.entries), maps.Clone(old.base.sizes)
	}
	items, err := packs.Items(pack)
	if err != nil || sofar == nil {
		l.fail(failure.CleanedTruly, "the pack in the frame %v is malformed, or belongs to no pass: %v", frame.LogID(), err)
		return
	}
	if len(items) > 0 {
		sofar.end = items[len(items)-1].End.Offset
	}
	_ = packs.Batches(pack, func(copied wire.Delivery) { c.addBatch(sofar, copied) })
	if c.noteCopy(frame, pack.Number == 0); pack.Stream == "" {
		c.checkLosses(items, frame)
	}
	if pack.Rebase == nil {
		return
	}
	if delete(c.passes, pack.Pass); pack.Stream == "" {
		c.collect(pack, sofar, frame)
	} else {
		c.compact(pack, sofar, frame)
	}
	c.HasRebased = true
}

// checkLosses holds a collection to what it says of its gaps. Readers go by that, but few of them are so far behind.
func (c *Cleaning) checkLosses(items []packs.Item, frame *sealed) {
	l := c.ledger
	var reader packs.LossReader
	for _, item := range items {
		losses, err := reader.In(item)
		if err != nil {
			l.fail(failure.CleanedTruly, "the losses in the frame %v are malformed: %v", frame.LogID(), err)
		}
		for _, loss := range losses {
			p := l.removals.partitions[loss.Stream]
			if loss.IsVague || p == nil || loss.From < l.Oldest() {
				continue
			}
			first := &p.entries[loss.Offsets.From]
			isRemoved := first.Offset < l.Start(loss.Stream, frame.End()) || first.erasedBy > 0
			if first.Index != loss.From || loss.IsSuperseded && !first.superseded || !loss.IsSuperseded && !isRemoved {
				l.fail(failure.CleanedTruly, "the frame %v has the false loss %+v", frame.LogID(), loss)
			}
		}
	}
}

// noteCopy allows for a state that counts the copies of only so many collections apart. Beyond that, it may take any two for one.
func (c *Cleaning) noteCopy(frame *sealed, isNewPass bool) {
	const countedApart = 32
	c.collections = slices.DeleteFunc(c.collections, c.hasExpired)
	if len(c.collections) == 0 || isNewPass {
		c.collections = append(c.collections, wire.Span{From: frame.Start()})
	}
	for i := range c.collections {
		if len(c.collections) > countedApart || i == len(c.collections)-1 {
			c.collections[i].To = frame.End()
		}
	}
	c.copies = append(c.copies, frame)
}

func (c *Cleaning) hasExpired(collection wire.Span) bool {
	return collection.To <= c.ledger.expired.Start()
}

func (c *Cleaning) addBatch(sofar *pass, copied wire.Delivery) {
	l, offset := c.ledger, copied.Batch.Offset()
	if !copied.Batch.Intact() {
		l.fail(failure.CleanedTruly, "the copy of index %d is damaged", copied.Index)
	}
	if !IsTrimmable(copied.Stream) {
		sofar.batches[copied.Index] = copied.Batch.Digest()
		return
	}
	sofar.sizes[copied.Index] = len(copied.Batch)
	entries := l.removals.partition(copied.Stream).entries
	_ = copied.Batch.Records(func(record wire.Record) { // Any that does not parse is then missed.
		if int(offset) >= len(entries) || entries[offset].Index != copied.Index || !reflect.DeepEqual(entries[offset].Record, record) {
			l.fail(failure.CleanedTruly, "the copy of index %d is not its original", copied.Index)
		}
		if sofar.entries[copied.Index] {
			l.fail(failure.CleanedTruly, "a base has index %d twice", copied.Index)
		}
		sofar.entries[copied.Index] = true
		copied.Index, offset = copied.Index+1, offset+1
	})
}

// compact requires a cause for each absence, and the same table of keys as the full log gives, with each key once.
func (c *Cleaning) compact(pack *wire.Pack, sofar *pass, frame *sealed) {
	l := c.ledger
	p, settings := l.removals.partition(pack.Stream), l.removals.settings
	hasLasted := func(since time.Duration, setting, otherwise string) bool {
		millis, _ := strconv.ParseInt(cmp.Or(settings[setting], otherwise), 10, 64)
		return (l.Now() - since + l.misdating() + 2*time.Millisecond).Milliseconds() >= millis
	}
	start, oldest, later := l.Start(pack.Stream, frame.End()), c.OldestOf(pack.Stream), map[string]*savedEntry{}
	for offset := range slices.Backward(p.entries[:min(int(sofar.end), len(p.entries))]) {
		entry := &p.entries[offset]
		newer, isKept := later[string(entry.Key)], sofar.entries[entry.Index]
		switch {
		case isKept && (entry.superseded || newer != nil && sofar.entries[newer.Index] && newer.Offset < pack.Rebase.CleanOffset):
			l.fail(failure.CleanedTruly, "the frame %v keeps index %d, which is superseded", frame.LogID(), entry.Index)
		case isKept && newer != nil && !sofar.entries[newer.Index] && newer.erasedBy == 0 && newer.Index >= oldest && newer.Offset >= start:
			l.fail(failure.CleanedTruly, "the frame %v keeps index %d, and drops its tombstone", frame.LogID(), entry.Index)
		case isKept && entry.Offset >= pack.Rebase.CleanOffset: // It is only carried.
		case isKept:
			entry.coveredAt = cmp.Or(entry.coveredAt, l.Now())
		case entry.superseded || entry.erasedBy > 0 || entry.Offset < start || entry.Index < oldest:
		case !strings.Contains(settings["cleanup.policy"], "compact") || !hasLasted(entry.savedAt, "min.compaction.lag.ms", "0") && entry.coveredAt == 0:
			l.fail(failure.DeletedByRule, "the frame %v drops index %d, under the settings %v", frame.LogID(), entry.Index, settings)
		case newer != nil:
		case entry.Key == nil || entry.Value != nil:
			l.fail(failure.DeletedByRule, "the frame %v drops index %d, the last of its key", frame.LogID(), entry.Index)
		case entry.coveredAt == 0 || !hasLasted(entry.coveredAt, "delete.retention.ms", "86400000"):
			l.fail(failure.DeletedByRule, "the frame %v drops the tombstone at index %d early, under %v", frame.LogID(), entry.Index, settings)
		}
		if entry.Key != nil && !entry.superseded && (newer == nil || isKept) {
			later[string(entry.Key)] = entry
		}
		entry.superseded = !isKept
		entry.resize(frame.End(), sofar.sizes[entry.Index])
	}
	if sofar.end < p.baseEnd {
		l.fail(failure.CleanedTruly, "the frame %v takes the base of %q back to offset %d", frame.LogID(), pack.Stream, sofar.end)
	}
	p.base, p.baseAt, p.baseEnd = sofar, sofar.firstAt, sofar.end
}

// collect requires a copy of all that is live before the cut, and that no base is left there.
func (c *Cleaning) collect(pack *wire.Pack, sofar *pass, frame *sealed) {
	l := c.ledger
	oldest, end := l.Oldest(), l.IndexAt(pack.Began)
	for _, b := range l.batches {
		if digest, isKept := sofar.batches[b.index]; oldest <= b.index && b.index < end && !IsTrimmable(b.stream) && (!isKept || digest != b.digest) {
			l.fail(failure.CleanedTruly, "the frame %v collects the log without the batch at index %d", frame.LogID(), b.index)
		}
	}
	for number := range TrimmedPartitions {
		stream := wire.PartitionStream(TrimmedTopic, number)
		p, start := l.removals.partition(stream), l.Start(stream, frame.End())
		if p.baseEnd > 0 && p.baseAt < pack.Began {
			l.fail(failure.CleanedTruly, "the frame %v frees the base of %q", frame.LogID(), stream)
		}
		for i := int(p.baseEnd); i < len(p.entries) && p.entries[i].Index < end; i++ {
			p.entries[i].resize(frame.End(), sofar.sizes[p.entries[i].Index])
		}
		for _, entry := range p.entries[start:] {
			if oldest <= entry.Index && entry.Index < end && !entry.superseded && entry.erasedBy == 0 && !sofar.entries[entry.Index] {
				l.fail(failure.CleanedTruly, "the frame %v collects the log without index %d", frame.LogID(), entry.Index)
			}
		}
	}
	l.noteDeletion(pack.Began.Segment(), frame)
}

// IsErased reports whether the log up to a position has erased any entry of a batch.
func (c *Cleaning) IsErased(batch wire.Delivery, asOf wire.Position) bool {
	p := c.ledger.removals.partitions[batch.Stream]
	if p == nil || int(batch.Batch.Offset()) >= len(p.entries) {
		return false // A leader may send what it has committed in this very round.
	}
	return slices.ContainsFunc(p.entries[batch.Batch.Offset():][:batch.Batch.Count()], func(entry savedEntry) bool {
		return entry.erasedBy > 0 && entry.erasedBy <= asOf
	})
}

// RescuedFate says what a log that was rescued with at least so many entries, and perhaps an uncommitted tail, may make of an entry.
func (c *Cleaning) RescuedFate(stream string, offset wire.Offset, entries wire.Index) (mayLack, mustLack bool) {
	p := c.ledger.removals.partitions[stream]
	if p == nil {
		return false, false
	}
	mustLack = p.entries[offset].erasedBy > 0 && p.entries[offset].erasedAfter < entries ||
		slices.ContainsFunc(p.trims, func(trim committedTrim) bool { return trim.after < entries && offset < trim.start })
	isInGap := func(gap wire.OffsetRange) bool { return gap.From <= offset && offset < gap.Until }
	return offset < p.sealed || slices.ContainsFunc(p.sealedGaps, isInGap), mustLack
}

// RetainedFrom is Ledger.RetainedFrom, where the collections' copies do not count toward what is kept, until the last of each has expired.
func (c *Cleaning) RetainedFrom(end wire.Position) wire.Segment {
	if c.ledger.rules.RetainBytes == 0 {
		return 0
	}
	from := end
	for _, collection := range c.collections {
		if !c.hasExpired(collection) {
			from = min(from, collection.From)
		}
	}
	return c.ledger.holding(c.ledger.rules.RetainBytes+c.copiedIn(from, end), end)
}

// DueInArchive is the segment before which the archive is beyond its limit in bytes, if every copy that is left is added to that.
func (c *Cleaning) DueInArchive() wire.Segment {
	l, from := c.ledger, c.ledger.End()
	for _, collection := range slices.DeleteFunc(slices.Clone(c.collections), c.hasExpired) {
		from = min(from, collection.From)
	}
	return l.holding(l.rules.ArchiveBytes+c.copiedIn(from, l.End()), l.End())
}

// checkExpiry sees that the collections' copies have pushed nothing out of the log.
func (c *Cleaning) checkExpiry(before wire.Segment, frame *sealed) {
	l := c.ledger
	kept := l.rules.ArchiveBytes
	if l.rules.DeleteOld {
		kept = l.rules.RetainBytes
	}
	if before > l.holding(kept+c.copiedIn(before.Start(), frame.Start().Segment().Start()), frame.Start()) {
		l.fail(failure.DeletedByRule, "the frame %v counts copies toward what is kept", frame.LogID())
	}
}

// checkPromises follows a deletion by the archive's rule. A topic that was promised more time must have all that lives beyond it, in a base.
func (c *Cleaning) checkPromises(before wire.Segment, frame *sealed) {
	l := c.ledger
	for number := range TrimmedPartitions {
		stream := wire.PartitionStream(TrimmedTopic, number)
		p, end := l.removals.partition(stream), l.IndexAt(before.Start())
		if !l.rules.areOutlivedBy(l.removals.settings) {
			p.expiries = append(p.expiries, expiry{frame.End(), end})
			continue
		}
		oldest := c.OldestOf(stream)
		for _, entry := range p.entries[l.Start(stream, frame.End()):] {
			isLive := oldest <= entry.Index && entry.Index < end && !entry.superseded && entry.erasedBy == 0
			if isLive && (entry.Offset >= p.baseEnd || p.baseAt < before.Start()) {
				l.fail(failure.DeletedByRule, "the frame %v deletes index %d, under the settings %v", frame.LogID(), entry.Index, l.removals.settings)
			}
		}
	}
}

func (c *Cleaning) copiedIn(from, until wire.Position) (bytes int64) {
	for _, frame := range c.copies {
		if from <= frame.Start() && frame.Start() < until {
			bytes += int64(wire.WholeBlocks(wire.StampBytes + frame.length))
		}
	}
	return bytes
}

// GapStart goes back from an offset over removed entries, but not before an index. A pack does not say where each entry of a gap was, so
// a read that begins in one may be told of some before its start.
func (c *Cleaning) GapStart(stream string, offset wire.Offset, least wire.Index) wire.Offset {
	p, start := c.ledger.removals.partitions[stream], c.ledger.Start(stream, c.ledger.End())
	for ; c.HasRebased && p != nil && offset > 0 && int(offset) <= len(p.entries); offset-- {
		if before := &p.entries[offset-1]; before.Index < least || before.isLive(start) {
			break
		}
	}
	return offset
}

// isLive takes its partition's start.
func (e *savedEntry) isLive(start wire.Offset) bool {
	return !e.superseded && e.erasedBy == 0 && e.Offset >= start
}

// MayShareAGap reports whether two entries are removed, with all between them. A pack does not keep their dates, so a search of the
// whole log for the second's may begin at the first.
func (c *Cleaning) MayShareAGap(first, last wire.Index) bool {
	var removed wire.Index
	for _, stream := range slices.Sorted(maps.Keys(c.ledger.removals.partitions)) {
		start := c.ledger.Start(stream, c.ledger.End())
		for _, entry := range c.ledger.removals.partitions[stream].entries {
			if first <= entry.Index && entry.Index <= last && !entry.isLive(start) {
				removed++
			}
		}
	}
	return c.HasRebased && removed > 0 && removed-1 == last-first
}

// WasKept reports whether the log up to a position had not trimmed, erased or deleted an entry, and compaction has not taken it since.
func (c *Cleaning) WasKept(stream string, offset wire.Offset, asOf wire.Position) bool {
	entry := &c.ledger.removals.partitions[stream].entries[offset]
	return offset >= c.ledger.Start(stream, asOf) && (entry.erasedBy == 0 || entry.erasedBy > asOf) && !entry.superseded &&
		entry.Index >= c.OldestAt(stream, asOf, 0)
}

// HasLossFrom reports whether any entry from an index on is trimmed or erased. What is only superseded stops no read.
func (c *Cleaning) HasLossFrom(index wire.Index) bool {
	for stream, p := range c.ledger.removals.partitions {
		start := c.ledger.Start(stream, c.ledger.End())
		for i := len(p.entries) - 1; i >= 0 && p.entries[i].Index >= index; i-- {
			if p.entries[i].Offset < start || p.entries[i].erasedBy > 0 {
				return true
			}
		}
	}
	return false
}
