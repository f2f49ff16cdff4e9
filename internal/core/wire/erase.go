package wire

import (
	"cmp"
	"slices"
	"sort"
)

// MaxErasedRanges bounds the ranges of one erasure.
const MaxErasedRanges = 64

// Erase is the command that hides some of a stream's entries at once, and has every copy of their bytes destroyed. So are those of
// the entries that the stream had lost before, and for that it needs no range. See ErasureNumbers.
type Erase struct {
	Stream string
	Ranges OffsetRanges
	Start  Offset // The stream's. Of very many trimmed streams a collection may know only some, and it must know this one.
}

// StagedSearch has the leader abort the open transactions that hold records which an erasure is to take. Each request is one step, which
// aborts at most one and names it in Result.Stream. Result.Index and Offset are the next step's Txn and Batches, and 0 after the last.
type StagedSearch struct {
	Key    []byte // Only a record with this key counts, unless it is nil. It is never logged.
	Newest uint64 // The number of the last transaction to look at.
	// The step begins at the transaction of this number, after so many of its batches.
	Txn, Batches uint64
	// Seen is set by a door, whose client may have given up. It is a frame that the client knew of, or zero if it has named none.
	// What was staged after that frame does not count. If that cannot be told of a record to erase, the step is refused as Overtaken.
	Seen *LogID
}

// Erased records that the bytes of the first so many erasures have left every member's disk and the archive.
type Erased struct{ Count uint64 }

// Wiped tells the leader that they have left the sender's disk.
type Wiped struct{ Count uint64 }

// RemovalStamp changes whenever a node applies a removal. Entries that were read under another stamp may have gone since.
type RemovalStamp struct {
	Last     Position // Of the latest removal of any kind.
	Erasures uint64
}

// ErasureStatus counts the erasures that have reached each stage, as far as one node knows.
type ErasureStatus struct {
	Hidden    uint64
	Collected uint64 // The log has given up the segments that have their bytes, or they have been blanked.
	Wiped     uint64 // Those have left this node's disk.
	Erased    uint64 // See Erased.
}

// OffsetRange is the offsets in [From, Until).
type OffsetRange struct{ From, Until Offset }

// OffsetRanges rise, and do not overlap.
type OffsetRanges []OffsetRange

// Within is those that have any offset in [from, until).
func (rs OffsetRanges) Within(from, until Offset) OffsetRanges {
	rs = rs[sort.Search(len(rs), func(i int) bool { return rs[i].Until > from }):]
	return rs[:sort.Search(len(rs), func(i int) bool { return rs[i].From >= until })]
}

// Without is a copy that lacks the offsets of some others.
func (rs OffsetRanges) Without(others OffsetRanges) (rest OffsetRanges) {
	for _, one := range rs {
		for _, other := range others.Within(one.From, one.Until) {
			if one.From < other.From {
				rest = append(rest, OffsetRange{From: one.From, Until: other.From})
			}
			one.From = other.Until
		}
		if one.From < one.Until {
			rest = append(rest, one)
		}
	}
	return rest
}

// Has reports whether an offset is in a range.
func (rs OffsetRanges) Has(offset Offset) bool { return len(rs.Within(offset, offset+1)) > 0 }

// Cover reports whether one range has all of [from, until).
func (rs OffsetRanges) Cover(from, until Offset) bool {
	rs = rs.Within(from, until)
	return len(rs) > 0 && rs[0].From <= from && rs[0].Until >= until
}

func (*Erase) commandTag() uint8  { return tagErase }
func (*Erased) commandTag() uint8 { return tagErased }
func (*Wiped) bodyTag() uint8     { return tagWiped }

func (e *Erase) Fields(c *Codec) {
	c.Text(&e.Stream)
	Uint(c, &e.Start)
	List(c, (*[]OffsetRange)(&e.Ranges))
}

func (s *StagedSearch) Fields(c *Codec) {
	hasKey, hasSeen := s.Key != nil, s.Seen != nil
	c.Flags(&hasKey, &hasSeen)
	codeIf(c, &s.Seen, hasSeen)
	if c.Bytes(&s.Key); c.Decoding() && hasKey {
		s.Key = append([]byte{}, s.Key...)
	} else if c.Decoding() {
		s.Key = nil
	}
	Uint(c, &s.Newest)
	Uint(c, &s.Txn)
	Uint(c, &s.Batches)
}

func (r *OffsetRange) Fields(c *Codec) {
	Uint(c, &r.From)
	Uint(c, &r.Until)
}

func (s *ErasureStatus) Fields(c *Codec) {
	Uint(c, &s.Hidden)
	Uint(c, &s.Collected)
	Uint(c, &s.Wiped)
	Uint(c, &s.Erased)
}

func (e *Erased) Fields(c *Codec) { Uint(c, &e.Count) }
func (w *Wiped) Fields(c *Codec)  { Uint(c, &w.Count) }

// ToEnd is the Until of an OffsetRange that has no end.
const ToEnd = ^Offset(0)

// Union makes ranges that keep the rule of any that do not. It sorts them in place.
func (r OffsetRanges) Union() (ranges OffsetRanges) {
	slices.SortFunc(r, func(a, b OffsetRange) int { return cmp.Compare(a.From, b.From) })
	for _, next := range r {
		if last := len(ranges) - 1; last >= 0 && next.From <= ranges[last].Until {
			ranges[last].Until = max(ranges[last].Until, next.Until)
		} else {
			ranges = append(ranges, next)
		}
	}
	return ranges
}
