package ledger

import (
	"cmp"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	"tideline/internal/check/audit"
	"tideline/internal/core/wire"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/place"
)

// TrimmedTopic is the only topic whose settings are changed, and whose entries may be removed.
const TrimmedTopic = "trimmed"

// EmptyTopics begins the names of those that are deleted and made again, and never have an entry.
const EmptyTopics = "reset-"

// TrimmedPartitions is how many TrimmedTopic has.
const TrimmedPartitions = 2

// IsTrimmable reports whether a stream is a partition of that topic, or a shipment.
func IsTrimmable(stream string) bool {
	return strings.HasPrefix(stream, TrimmedTopic) || isShipment(stream)
}

// removals derives what may be removed from what users asked, the settings and the true time. It ignores the log's milestones and tallies.
type removals struct {
	partitions map[string]*partition
	topics     topicSettings
	settings   map[string]string // Those that hold for TrimmedTopic.
	past       []pastSettings
	// The furthest that each machine's date has been ahead of the truth, and behind it.
	ahead, behind [place.Limit]time.Duration
}

type partition struct {
	entries    []savedEntry       // By offset.
	asked      wire.Offset        // The furthest that a user has asked to trim it.
	sealedGaps []wire.OffsetRange // What any frame has erased or left out of a pack.
	baseAt     wire.Position      // Of its base's first pack.
	baseEnd    wire.Offset
	base       *pass
	sealed     wire.Offset // The furthest that any frame trims it, committed or not.
	trims      []committedTrim
	expiries   []expiry
}

// expiry is a deletion by the operator's rule that a partition had no promise against.
type expiry struct {
	by     wire.Position // The end of its frame.
	oldest wire.Index
}

// areOutlivedBy reports whether some settings promise more time than the archive keeps.
func (r *Rules) areOutlivedBy(settings map[string]string) bool {
	millis, err := strconv.ParseInt(settings["retention.ms"], 10, 64)
	isUnlimited := settings["cleanup.policy"] == "compact" || millis == -1 || err != nil && strings.Contains(settings["cleanup.policy"], "compact")
	return r.Archive != nil && (isUnlimited || millis > r.ArchiveAge.Milliseconds())
}

// OldestOf is Oldest for one stream.
func (c *Cleaning) OldestOf(stream string) wire.Index {
	return c.OldestAt(stream, c.ledger.End(), c.ledger.Oldest())
}

// OldestAt is OldestOf in a log that ends at a position, and has that oldest index.
func (c *Cleaning) OldestAt(stream string, end wire.Position, ofLog wire.Index) (oldest wire.Index) {
	if !strings.HasPrefix(stream, TrimmedTopic) {
		return ofLog
	}
	for _, one := range c.ledger.removals.partition(stream).expiries {
		if one.by <= end || one.oldest <= ofLog { // A full archive's note can tell a restore of a later one.
			oldest = max(oldest, one.oldest)
		}
	}
	return oldest
}

type savedEntry struct {
	audit.Entry
	savedAt time.Duration
	sizes   []size // None while no batch begins at it.

	coveredAt   time.Duration // When a base first had it.
	superseded  bool          // A base lacks it.
	erasedBy    wire.Position // The end of the frame that erased it, and the log's entries by then.
	erasedAfter wire.Index
	erasure     int // The number of the first that must destroy its bytes.
}

type committedTrim struct {
	by    wire.Position // The end of its frame.
	after wire.Index    // The log's entries by then.
	start wire.Offset
}

func (r *removals) partition(stream string) *partition {
	if r.partitions == nil {
		r.partitions = map[string]*partition{}
	}
	if r.partitions[stream] == nil {
		r.partitions[stream] = new(partition)
	}
	return r.partitions[stream]
}

// Requested notes what a user is about to ask of the topic.
func (l *Ledger) Requested(request *wire.TopicRequest) {
	l.Cleaning.asked[request.Name] = append(l.Cleaning.asked[request.Name], request.Ranges...)
	if request.Action == wire.CloseStream || request.Action == wire.DeleteStream {
		s := l.stream(request.Name)
		s.asked = append(s.asked, ending{request.Action, request.Before})
	}
	if request.Action == wire.TrimTopic || request.Action == wire.TrimStream || request.Action == wire.DeleteStream {
		p := l.removals.partition(wire.PartitionStream(request.Name, int(request.Partition)))
		p.asked = max(p.asked, request.Before)
	}
}

// Skewed notes that a machine's date has been set wrong.
func (l *Ledger) Skewed(where place.Place, by time.Duration) {
	r := &l.removals
	r.ahead[where], r.behind[where] = max(r.ahead[where], by), max(r.behind[where], -by)
}

func (r *removals) widestSkew() time.Duration {
	return slices.Max(r.ahead[:]) + slices.Max(r.behind[:])
}

// misdating is how much too old a majority's wrong clocks can have made an entry seem. A minority's count for nothing,
// and so do all while the steady clocks are right.
func (l *Ledger) misdating() time.Duration {
	if !l.WasHastened {
		return 0
	}
	majority := int(place.Limit)
	for _, sides := range l.electorates {
		majority = min(majority, sides[0].Count()/2+1)
	}
	ahead, behind := l.removals.ahead, l.removals.behind
	slices.Sort(ahead[:])
	slices.Sort(behind[:])
	return ahead[len(ahead)-majority] + behind[len(behind)-majority]
}

func (l *Ledger) saveTrimmable(delivery wire.Delivery) {
	if !IsTrimmable(delivery.Stream) {
		return
	}
	p, settings := l.removals.partition(delivery.Stream), l.removals.settings
	if most, err := strconv.Atoi(settings["max.message.bytes"]); err == nil && len(delivery.Batch) > most {
		l.fail(failure.SettingsHold, "the batch at index %d has %d bytes, and the limit is %d", delivery.Index, len(delivery.Batch), most)
	}
	next := savedEntry{Entry: audit.Entry{Index: delivery.Index, Stream: delivery.Stream}, savedAt: l.Now()}
	next.resize(0, len(delivery.Batch))
	_ = slices.Clone(delivery.Batch).Records(func(record wire.Record) { // addBatch has parsed it.
		if record.Key == nil && strings.Contains(settings["cleanup.policy"], "compact") {
			l.fail(failure.SettingsHold, "index %d is in a compacted topic, and has no key", next.Index)
		}
		next.Offset, next.Record = wire.Offset(len(p.entries)), record
		p.entries = append(p.entries, next)
		next.Index, next.sizes = next.Index+1, nil
	})
}

// bytesAfter is what the batches after an entry's take, as a leader knew them who had committed the log to a position. The pieces of one
// count for no more than was sent.
func (p *partition) bytesAfter(entry savedEntry, commit wire.Position) (bytes int) {
	allowed := 0
	for _, later := range p.entries[entry.Offset+1:] {
		allowed = cmp.Or(later.bytesAt(0), allowed)
		counted := min(later.bytesAt(commit), allowed)
		bytes, allowed = bytes+counted, allowed-counted
	}
	return bytes
}

// size is that of the batch, or the piece of one, that begins at an entry, from the end of a frame on.
type size struct {
	since wire.Position
	bytes int
}

func (e *savedEntry) bytesAt(end wire.Position) (bytes int) {
	for _, size := range e.sizes {
		if size.since <= end {
			bytes = size.bytes
		}
	}
	return bytes
}

func (e *savedEntry) resize(since wire.Position, bytes int) {
	if e.bytesAt(since) != bytes {
		e.sizes = append(e.sizes, size{since, bytes})
	}
}

func (l *Ledger) setTopic(command *wire.SetTopic, frame *sealed) {
	if l.removals.topics.set(command); strings.HasPrefix(command.Name, EmptyTopics) {
		return
	}
	if command.Trimmed > 0 && (command.Name != TrimmedTopic || command.Partitions > 0) {
		l.fail(failure.DeletedByRule, "the frame %v removes the records of topic %q", frame.LogID(), command.Name)
	}
	if command.Name != TrimmedTopic && command.Name != wire.TopicDefaults {
		return
	}
	l.removals.settings = l.removals.topics.of(TrimmedTopic)
	l.removals.past = append(l.removals.past, pastSettings{frame.End(), l.removals.settings})
	if command.Partitions > 0 || command.Name != TrimmedTopic {
		return
	}
	for stream, p := range l.removals.partitions { // Whatever the command says of them.
		if !isShipment(stream) {
			p.trims = append(p.trims, committedTrim{frame.End(), frame.EndIndex(), wire.Offset(len(p.entries))})
		}
	}
}

func (l *Ledger) trim(command *wire.Trim, frame *sealed) {
	p, start := l.removals.partition(command.Stream), l.Start(command.Stream, frame.End())
	if command.Before <= start {
		return
	}
	if command.Before > wire.Offset(len(p.entries)) || command.Before > p.asked && !l.hasExpired(p, p.entries[command.Before-1], frame.Commit()) {
		l.fail(failure.DeletedByRule, "the frame %v trims %q to offset %d, under the settings %v",
			frame.LogID(), command.Stream, command.Before, l.removals.settings)
		return
	}
	p.trims = append(p.trims, committedTrim{frame.End(), frame.EndIndex(), command.Before})
}

func (l *Ledger) hasExpired(p *partition, entry savedEntry, commit wire.Position) bool {
	return l.givesUp(l.removals.settings, l.Now()-entry.savedAt, p.bytesAfter(entry, commit))
}

// givesUp reports whether some settings let an entry go at an age, with so many bytes after it.
func (l *Ledger) givesUp(settings map[string]string, age time.Duration, bytesAfter int) bool {
	passes := func(name string, value int64) bool {
		limit, err := strconv.ParseInt(settings[name], 10, 64)
		return err == nil && limit >= 0 && value >= limit
	}
	const rounding = 2 * time.Millisecond
	age += l.misdating() + rounding
	return settings["cleanup.policy"] != "compact" &&
		(passes("retention.ms", age.Milliseconds()) || passes("retention.bytes", int64(bytesAfter)))
}

// Start is a stream's first offset that the log up to a position has not removed.
func (l *Ledger) Start(stream string, asOf wire.Position) wire.Offset {
	if p := l.removals.partitions[stream]; p != nil {
		for _, trim := range slices.Backward(p.trims) {
			if trim.by <= asOf {
				return trim.start
			}
		}
	}
	return 0
}

func (r *removals) noteSealed(command wire.Command) {
	raise := func(stream string, start wire.Offset) {
		r.partition(stream).sealed = max(r.partition(stream).sealed, start)
	}
	switch command := command.(type) {
	case *wire.Trim:
		raise(command.Stream, command.Before)
	case *wire.SetTopic:
		for number := range int(command.Trimmed) {
			raise(wire.PartitionStream(command.Name, number), command.Start(number))
		}
	}
}

// RemovedEntries returns the entries that a reader is told it will not get, in order. It reports false unless there are some,
// and the committed log has removed every one.
func (l *Ledger) RemovedEntries(removal wire.Removal) (entries []audit.Entry, justified bool) {
	for stream, p := range l.removals.partitions {
		if removal.Stream != "" && removal.Stream != stream {
			continue
		}
		offsetAt := func(index wire.Index) int {
			return sort.Search(len(p.entries), func(i int) bool { return p.entries[i].Index >= index })
		}
		for _, entry := range p.entries[offsetAt(removal.From):offsetAt(removal.Until)] {
			isRemoved := entry.Offset < l.Start(stream, l.End()) || entry.erasedBy > 0 || removal.Cause == wire.CauseDeleted && entry.Index < l.Cleaning.OldestOf(stream)
			if !entry.superseded && (!isRemoved || removal.Cause == wire.CauseSuperseded) {
				return nil, false
			}
			entries = append(entries, entry.Entry)
		}
	}
	slices.SortFunc(entries, func(a, b audit.Entry) int { return int(a.Index) - int(b.Index) })
	if removal.Stream != "" && l.Cleaning.HasRebased {
		return entries, IsTrimmable(removal.Stream) // A pack knows only where a gap begins and ends, so a part of one may be empty.
	}
	return entries, len(entries) > 0 && (removal.Stream != "" || len(entries) == int(removal.Until-removal.From))
}
