package audit

import (
	"cmp"
	"slices"

	"tideline/internal/core/wire"
)

// Anywhere starts a read whose first index is not known beforehand, such as one from the end or from a time.
// The read is then held to account from its first entry, or its first Reach.
const Anywhere = ^wire.Index(0)

// Read records what one reader was given: it claims to be every entry of Streams in [From, Next).
type Read struct {
	Name       string
	Streams    []string // None means the whole log.
	From, Next wire.Index
	Seen       Tally
	Broken     *Violation // The first mistake that was plain without knowing the log.

	// The next offset of each stream. The latest stream's is kept outside the map, which most readers never need.
	Offsets map[string]wire.Offset
	Starts  map[string]wire.Offset // Not nil in a read by offset.
	Stream  string
	Offset  wire.Offset
}

// NewRead starts a read that belongs to no history, such as a replica's copy for Checker.Finish.
func NewRead(name string, streams []string, from wire.Index) *Read {
	streams = slices.Compact(slices.Sorted(slices.Values(streams)))
	return &Read{Name: name, Streams: streams, From: from, Next: from}
}

// StartAt says that the read was asked to begin at this offset of its one stream.
func (r *Read) StartAt(offset wire.Offset) { r.Stream, r.Offset = r.Streams[0], offset }

// Deliver records the next entry. The error, a *Violation, is only an early warning: the verdict includes it.
func (r *Read) Deliver(entry *Entry) error {
	if r.From == Anywhere {
		r.From, r.Next = entry.Index, entry.Index
	}
	broken := r.follow(entry)
	r.Next, r.Offset = max(r.Next, entry.Index+1), entry.Offset+1
	r.Seen = r.Seen.plus(tallyOf(contentDigest(entry.Stream, &entry.Record), entry.Index, entry.Offset, entry.Time))
	if broken == nil {
		return nil
	}
	if r.Broken == nil {
		r.Broken = broken
	}
	return broken
}

// Extend adds a read of the whole log that began where this one ended.
func (r *Read) Extend(rest *Read) {
	r.Next, r.Seen, r.Broken = rest.Next, r.Seen.plus(rest.Seen), cmp.Or(r.Broken, rest.Broken)
}

// Reach records that the reader was told it has everything before this index.
func (r *Read) Reach(next wire.Index) {
	if r.From == Anywhere {
		r.From, r.Next = next, next
	}
	r.Next = max(r.Next, next)
}

func (r *Read) follow(entry *Entry) *Violation {
	if entry.Stream != r.Stream {
		if _, wanted := slices.BinarySearch(r.Streams, entry.Stream); !wanted && len(r.Streams) > 0 {
			return violation(OneOrder, "%s got index %d, in stream %q, which it does not follow",
				r.Name, entry.Index, entry.Stream)
		}
		r.turnTo(entry)
	}
	switch {
	case entry.Index < r.Next && r.Starts == nil:
		return violation(OneOrder, "%s got index %d when it had everything before %d", r.Name, entry.Index, r.Next)
	case entry.Index > r.Next && !wire.Adjoins(r.Next, entry.Index) && len(r.Streams) == 0:
		return violation(OneOrder, "%s got index %d instead of %d", r.Name, entry.Index, r.Next)
	case !wire.Adjoins(r.Offset, entry.Offset) && entry.Stream != Withheld:
		return violation(OneOrder, "%s got offset %d of stream %q, at index %d, instead of offset %d",
			r.Name, entry.Offset, entry.Stream, entry.Index, r.Offset)
	}
	return nil
}

func (r *Read) turnTo(entry *Entry) {
	if r.Stream != "" {
		if r.Offsets == nil {
			r.Offsets = make(map[string]wire.Offset)
		}
		r.Offsets[r.Stream] = r.Offset
	}
	offset, known := r.Offsets[entry.Stream]
	if !known && r.From > 0 {
		offset = entry.Offset
	}
	r.Stream, r.Offset = entry.Stream, offset
}
