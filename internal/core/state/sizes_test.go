package state

import (
	"testing"

	"tideline/internal/core/wire"
)

// A log from a release that recorded no sizes may have segments of one block: a restore of it forgets the sizes of those
// that were sealed by age too.
func TestDeletionDoesNotGuessTheSizeOfASegment(t *testing.T) {
	const mebibyte = 1 << 20
	var s Summary
	s.LogID.End = wire.Segment(33).Start()
	if got := s.DeletableBefore(mebibyte); got != 0 {
		t.Errorf("of 33 segments that may hold 33 blocks, %d may be deleted to keep 1 MiB", got)
	}
	// Three are listed, and ten that have left the list hold at least 4 MiB each.
	s.Sizes = Sizes{totals: []uint64{2 * mebibyte, 4 * mebibyte, 6 * mebibyte}, unlisted: 10, smallest: 4 * mebibyte}
	for keep, want := range map[int64]wire.Segment{4: 31, 14: 28, 46: 20, 50: 0} {
		if got := s.DeletableBefore(keep * mebibyte); got != want {
			t.Errorf("to keep %d MiB, the segments before %d may be deleted, and not %d", keep, want, got)
		}
	}
	if got := s.DeletableBefore(46*mebibyte + 4*wire.BlockBytes); got != 16 {
		t.Errorf("a segment of unknown size counts for a block, so those before 16 may be deleted, and not %d", got)
	}
}

// A replica with no checkpoint replays all that a6f969f wrote. It must come to the same list as one that replays none of it.
func TestSizesBeginWithTheFirstFrameOfALaterRelease(t *testing.T) {
	s := New(wire.Membership{})
	for _, commands := range [][]wire.Command{nil, nil, {&wire.Runs{{Node: 1, Incarnation: 1}}}, nil} {
		s.Apply(wire.SealFrame(wire.FrameHeader{Term: 1, After: s.LogID, EndsSegment: true}, commands), func(string) {})
	}
	if got := s.SizedFrom(); got != 2 {
		t.Errorf("the sizes begin at segment %d, and not 2", got)
	}
}
