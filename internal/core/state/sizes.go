package state

import (
	"slices"
	"sort"

	"tideline/internal/core/wire"
)

// maxSizes bounds Sizes. At the default segment size it covers 4 TiB, and takes about 200 KB in a checkpoint.
const maxSizes = 1 << 16

// Sizes is how many bytes the latest sealed segments hold. Retention needs it, since the segment size is a setting and
// older segments may have been sealed at another. It is a value: a copy is not affected by later frames.
type Sizes struct {
	// totals has an element for each listed segment, oldest first: the sum of its size and those before it.
	totals []uint64
	// dropped is the total of the last segment that is no longer listed.
	dropped uint64
	// unlisted counts the segments that have left the list, and smallest is the least that any of them holds.
	unlisted, smallest uint64
}

func (s *Sizes) add(frame wire.Frame) {
	if frame.End().Segment() == frame.Start().Segment() {
		return
	}
	size := uint64(frame.Start().Within()) + uint64(frame.SlotBytes())
	s.totals = append(s.totals, s.totalBefore(len(s.totals))+size)
	if len(s.totals) > maxSizes {
		if oldest := s.totals[0] - s.dropped; s.unlisted == 0 || oldest < s.smallest {
			s.smallest = oldest
		}
		s.unlisted++
		s.dropped = s.totals[0]
		s.totals = s.totals[1:]
	}
}

func (s *Sizes) totalBefore(i int) uint64 {
	if i == 0 {
		return s.dropped
	}
	return s.totals[i-1]
}

// RetainedFrom is the newest segment from which the sealed segments hold at least this many bytes, or 0 if they hold
// fewer. Segments that are too old to be listed are taken to have the usual size.
func (s *Summary) RetainedFrom(bytes int64, usualBytes int) wire.Segment {
	kept, short := s.Sizes.cover(bytes)
	return s.segmentsBack(kept + segmentsFor(short, int64(usualBytes)))
}

// SizeOf is how many bytes a sealed segment holds, if it is listed.
func (s *Summary) SizeOf(segment wire.Segment) (bytes int64, isListed bool) {
	if segment < s.segmentsBack(int64(len(s.Sizes.totals))) || segment >= s.LogID.End.Segment() {
		return 0, false
	}
	return s.BytesIn(segment, segment+1, 0), true
}

// BytesIn is what the sealed segments from one up to another hold. Those that are not listed are taken to have the usual size.
func (s *Summary) BytesIn(from, to wire.Segment, usualBytes int) int64 {
	first, end := s.segmentsBack(int64(len(s.Sizes.totals))), s.LogID.End.Segment()
	listedFrom, listedTo := min(max(from, first), end), min(max(to, first), end)
	listed := s.Sizes.totalBefore(int(listedTo-first)) - s.Sizes.totalBefore(int(listedFrom-first))
	return int64(listed) + int64(to-from-(listedTo-listedFrom))*int64(usualBytes)
}

// SizedFrom is the first segment whose size was recorded. Those before it were sealed by a release that recorded none.
func (s *Summary) SizedFrom() wire.Segment {
	return s.segmentsBack(int64(len(s.Sizes.totals)) + int64(s.Sizes.unlisted))
}

// DeletableBefore is RetainedFrom for a deletion, which must not rest on a guess. Segments that are too old to be listed
// are taken to hold the least that they can, unless they have been measured: measured[i] is what the i+1 segments
// before SizedFrom hold together.
func (s *Summary) DeletableBefore(bytes int64, measured ...int64) wire.Segment {
	kept, short := s.Sizes.cover(bytes + s.Cleaning.CopiedBytes())
	if sizes := &s.Sizes; sizes.smallest > 0 {
		more := min(segmentsFor(short, int64(sizes.smallest)), int64(sizes.unlisted))
		kept += more
		short -= more * int64(sizes.smallest)
	}
	// The rest were sealed by a release that recorded no sizes, or before a restore of such a log, and then perhaps by age.
	if short > 0 && len(measured) > 0 {
		last, _ := slices.BinarySearch(measured, short)
		last = min(last, len(measured)-1)
		kept += int64(last) + 1
		short -= measured[last]
	}
	return s.segmentsBack(kept + segmentsFor(short, wire.BlockBytes))
}

func segmentsFor(bytes, each int64) int64 { return (max(bytes, 0) + each - 1) / each }

func (s *Summary) segmentsBack(count int64) wire.Segment {
	return wire.Segment(max(0, int64(s.LogID.End.Segment())-count))
}

// cover is how many of the newest listed segments it takes to hold so many bytes, and by how much all of them fall short.
func (s *Sizes) cover(bytes int64) (count, short int64) {
	listed := len(s.totals)
	bytesInLast := func(count int) int64 { return int64(s.totalBefore(listed) - s.totalBefore(listed-count)) }
	kept := sort.Search(listed, func(count int) bool { return bytesInLast(count) >= bytes })
	return int64(kept), bytes - bytesInLast(kept)
}

// Fields codes each segment's size in blocks.
func (s *Sizes) Fields(c *wire.Codec) {
	wire.Uint(c, &s.unlisted)
	wire.Uint(c, &s.smallest)
	count := c.Count(len(s.totals))
	for i := range count {
		var blocks uint32
		if !c.Decoding() {
			blocks = uint32((s.totals[i] - s.totalBefore(i)) / wire.BlockBytes)
		}
		wire.Uint(c, &blocks)
		if c.Decoding() {
			s.totals = append(s.totals, s.totalBefore(i)+uint64(blocks)*wire.BlockBytes)
		}
	}
}
