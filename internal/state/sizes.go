package state

import (
	"sort"

	"tideline/internal/wire"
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
}

func (s *Sizes) add(frame wire.Frame) {
	if frame.End().Segment() == frame.Start().Segment() {
		return
	}
	size := uint64(frame.Start().Within()) + uint64(frame.SlotBytes())
	s.totals = append(s.totals, s.totalBefore(len(s.totals))+size)
	if len(s.totals) > maxSizes {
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
	sizes := &s.Sizes
	listed := len(sizes.totals)
	bytesInLast := func(count int) int64 { return int64(sizes.totalBefore(listed) - sizes.totalBefore(listed-count)) }
	kept := int64(sort.Search(listed, func(count int) bool { return bytesInLast(count) >= bytes }))
	if short := bytes - bytesInLast(int(kept)); short > 0 {
		kept += (short + int64(usualBytes) - 1) / int64(usualBytes)
	}
	return wire.Segment(max(0, int64(s.Mark.End.Segment())-kept))
}

// Fields codes each segment's size in blocks.
func (s *Sizes) Fields(c *wire.Codec) {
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
