package store

import (
	"slices"

	"tideline/internal/core/wire"
)

// MaxRanges keeps the manifest within its block.
const MaxRanges = 64

// MaxSkipped does too. Beyond it the oldest gaps are forgotten, since joining them could make an intact majority wait.
const MaxSkipped = 8

// MaxDoubted does too. Beyond it the last ranges are joined, which only has more frames checked with the peers.
const MaxDoubted = 8

// Range is the frames from one frame boundary to another.
type Range struct{ From, To wire.Position }

// Fields lists the range's fields for a codec.
func (r *Range) Fields(c *wire.Codec) {
	wire.Uint(c, &r.From)
	wire.Uint(c, &r.To)
}

// Bytes estimates the range's size, given how large segments usually are.
func (r Range) Bytes(segmentBytes int) int64 {
	return max(1, int64(r.To.Segment()-r.From.Segment())*int64(segmentBytes)+r.To.Within()-r.From.Within())
}

// WholeSegment is the range of one segment.
func WholeSegment(segment wire.Segment) Range { return Range{segment.Start(), (segment + 1).Start()} }

// InFirstSegment is the part of the range that lies in the segment where it begins.
func (r Range) InFirstSegment() Range {
	return Range{r.From, min(r.To, (r.From.Segment() + 1).Start())}
}

// Ranges is a set of positions: ranges in order that do not touch. It is never changed in place. It may grow beyond
// what was added, since to call a frame missing only has it checked again.
type Ranges []Range

// With is the set and one more range.
func (rs Ranges) With(added Range) Ranges {
	if added.From >= added.To {
		return rs
	}
	var before, after Ranges
	for _, r := range rs {
		switch {
		case r.To < added.From:
			before = append(before, r)
		case r.From > added.To:
			after = append(after, r)
		default:
			added = Range{min(r.From, added.From), max(r.To, added.To)}
		}
	}
	return slices.Concat(before, Ranges{added}, after).bounded(MaxRanges)
}

// Without is the set less a range.
func (rs Ranges) Without(removed Range) Ranges {
	if !rs.Overlaps(removed) {
		return rs
	}
	var rest Ranges
	for _, r := range rs {
		if r.From < removed.From {
			rest = append(rest, Range{r.From, min(r.To, removed.From)})
		}
		if r.To > removed.To {
			rest = append(rest, Range{max(r.From, removed.To), r.To})
		}
	}
	return rest.bounded(MaxRanges)
}

// Overlaps reports whether any position of the range is in the set.
func (rs Ranges) Overlaps(other Range) bool {
	return other.From < other.To && slices.ContainsFunc(rs, func(r Range) bool { return r.From < other.To && other.From < r.To })
}

// bounded joins the last ranges, which are the last to be filled, when there are too many.
func (rs Ranges) bounded(most int) Ranges {
	if len(rs) <= most {
		return rs
	}
	return slices.Concat(rs[:most-1], Ranges{{rs[most-1].From, rs[len(rs)-1].To}})
}
