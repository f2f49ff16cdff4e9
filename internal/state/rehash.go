package state

import (
	"tideline/internal/hashtree"
	"tideline/internal/wire"
)

// NextUnhashed is the oldest archived segment that has yet to be given a hash, if there is one.
func (s *Summary) NextUnhashed() (segment wire.Segment, found bool) {
	end := s.Archived
	if s.Hashes.End > 0 {
		end = s.Hashes.From
	}
	segment = max(s.Hashes.Earlier.End, s.Deleted)
	return segment, segment < end
}

// Accepts reports whether a Rehash would take effect. One that is late or repeated does not, so a leader may propose any.
// A hash that the log has recorded changes only where the operator has given up a part of the segment.
func (s *Summary) Accepts(r *wire.Rehash) bool {
	if r.GivenUpBytes != s.GivenUp.BytesIn(r.Segment) {
		return false // The hash is of other frames than the segment now has.
	}
	current, isException := s.Hashes.ExceptionFor(r.Segment)
	mayExcept := isException || len(s.Hashes.Exceptions) < hashtree.MaxExceptions
	if next, found := s.NextUnhashed(); found && r.Segment == next {
		return !r.Hash.IsZero() || mayExcept
	}
	isNews := r.Hash != r.InTree
	if isException {
		isNews = r.Hash != current.Actual
	}
	return s.Hashes.Covers(r.Segment) && r.GivenUpBytes > 0 && !r.Hash.IsZero() && isNews && mayExcept
}

func (s *Summary) rehash(r *wire.Rehash) {
	if !s.Accepts(r) {
		return
	}
	if s.Hashes.TreeOf(r.Segment) != nil {
		s.Hashes.Except(hashtree.Exception{Segment: r.Segment, InTree: r.InTree, Actual: r.Hash})
		return
	}
	s.Hashes.Earlier.Add(r.Segment, r.Hash)
	if r.Hash.IsZero() {
		s.Hashes.Except(hashtree.Exception{Segment: r.Segment})
	}
}
