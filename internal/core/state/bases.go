package state

import (
	"tideline/internal/core/state/quota"
	"tideline/internal/core/storage/packs"
	"tideline/internal/core/wire"
)

// baseBytes is about what a base's row takes. A stream that has one never goes cold.
const baseBytes = 256

// Base is a stream's, or with the empty name the whole log's.
func (s *State) Base(stream string) packs.Base {
	if stream == "" {
		return s.Cleaning.Whole
	}
	if row := s.bases.Get(stream); row != nil {
		return *row
	}
	return packs.Base{}
}

// View is Stream, with what has been copied and removed.
func (s *State) View(stream string) packs.View {
	base := s.Base(stream)
	return packs.View{
		Stream: stream, Tree: s.Stream(stream), Base: base.Tree, Whole: s.Cleaning.Whole.Tree, Start: s.Start(stream),
		Floor: s.FloorOf(stream), Moved: s.Deleted.Start(), FormerEnd: base.FormerEnd,
	}
}

// FloorOf is the position before which the operator's rule has deleted a stream's entries.
func (s *State) FloorOf(stream string) wire.Position {
	base := s.Base(stream)
	return base.FloorUnder(s.Cleaning.Expired.Start())
}

// HasBases reports whether any stream has one.
func (s *State) HasBases() bool { return s.bases.Count() > 0 }

// BaseAt describes the stream in a slot of those that have bases, or reports that the slot is past the last.
func (s *State) BaseAt(slot int) (stream string, base packs.Base, found bool) {
	if slot >= s.bases.Slots() {
		return "", base, false
	}
	stream = s.bases.At(slot).Name
	return stream, s.Base(stream), true // The memory of that row's lists is used again.
}

func applyPack(s *State, pack *wire.Pack, frame wire.Frame) {
	c := &s.Cleaning
	if c.Add(pack, s.Base(pack.Stream), frame); pack.Rebase == nil {
		return
	}
	base := c.Finish(pack, s.Base(pack.Stream), frame.EndIndex())
	if pack.Stream == "" {
		c.Whole, s.Deleted = base, max(s.Deleted, pack.Began.Segment())
		c.Erasures.Collected = max(c.Erasures.Collected, pack.Erasures)
		c.Expire(c.Expired) // The operator's rule may have passed the cut.
		return
	}
	base.Succeed(s.Base(pack.Stream), frame, c.Expired, s.Archived)
	row, created := s.bases.Create(pack.Stream)
	charge := quota.Usage{}
	if created {
		charge[quota.StateBytes] = baseBytes + int64(len(pack.Stream))
	}
	if *row = base; pack.Rebase.Terms.Compacts {
		s.Removals.Note(frame.Address())
	}
	name, _, _ := wire.StreamPartition(pack.Stream)
	s.accounts.Charge(s.Topics.AccountOf(name), charge)
}
