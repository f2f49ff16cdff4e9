// Package segments is what the state knows of whole segments of the log: their sizes and dates, which are archived,
// and on what terms the replicas let them go. All of it is small, and is part of the summary.
package segments

import (
	"tideline/internal/core/storage/hashtree"
	"tideline/internal/core/wire"
)

// Archive is which segments the archive holds, and their hashes.
type Archive struct {
	Archived wire.Segment    // The archive holds the segments before this, unless they are deleted.
	Deleted  wire.Segment    // The segments before this are gone for good, but for the entries that the cleaner has copied.
	GivenUp  wire.Spans      // The parts of the log of which no copy is left. Never changed in place.
	Hashes   hashtree.Forest // Of the archived segments.
}

// AddArchived notes that the archive holds a segment with this hash, or zero if it has none. A repeat changes nothing.
func (s *Archive) AddArchived(segment wire.Segment, hash wire.Hash) {
	if segment < s.Archived {
		return
	}
	s.Archived = segment + 1
	if !hash.IsZero() {
		s.Hashes.Add(segment, hash)
	}
}

// NextUnhashed is the oldest archived segment that has yet to be given its place in a tree, if there is one.
func (s *Archive) NextUnhashed() (segment wire.Segment, found bool) {
	segment = max(s.Hashes.Earlier.End, s.Deleted)
	return segment, segment < s.unhashedEnd()
}

func (s *Archive) unhashedEnd() wire.Segment {
	if s.Hashes.End > 0 {
		return s.Hashes.From
	}
	return s.Archived
}

// AwaitsHash reports whether a segment was archived without a hash, has none yet, and has not been passed over.
func (s *Archive) AwaitsHash(segment wire.Segment) bool {
	next, _ := s.NextUnhashed()
	return next <= segment && segment < s.unhashedEnd() && !s.Hashes.Covers(segment)
}

// takesTurn reports whether a Rehash would extend the tree of earlier segments.
func (s *Archive) takesTurn(r *wire.Rehash) bool {
	next, found := s.NextUnhashed()
	return found && r.Segment == next && r.InTree.IsZero()
}

// Accepts reports whether a Rehash would take effect. One that is late or repeated does not, so a leader may propose any.
// A hash that the log has recorded changes only where the operator has given up a part of the segment.
func (s *Archive) Accepts(r *wire.Rehash) bool {
	if r.GivenUpBytes != s.GivenUp.BytesIn(r.Segment) {
		return false // The hash is of other frames than the segment now has.
	}
	current, isException := s.Hashes.ExceptionFor(r.Segment)
	switch {
	case s.takesTurn(r) && isException:
		return r.Hash == current.InTree
	case s.takesTurn(r):
		return !r.Hash.IsZero() || s.Hashes.MayExcept(r.Segment)
	case s.AwaitsHash(r.Segment):
		return exceptionOf(r).IsEarly()
	}
	isNews := r.Hash != r.InTree
	if isException {
		isNews = r.Hash != current.Actual && r.InTree == current.InTree
	}
	hasBoth := !r.Hash.IsZero() && !r.InTree.IsZero()
	return s.Hashes.Covers(r.Segment) && r.GivenUpBytes > 0 && hasBoth && isNews && s.Hashes.MayExcept(r.Segment)
}

func exceptionOf(r *wire.Rehash) hashtree.Exception {
	return hashtree.Exception{Segment: r.Segment, InTree: r.InTree, Actual: r.Hash}
}

func (s *Archive) Rehash(r *wire.Rehash) {
	if !s.Accepts(r) {
		return
	}
	if !s.takesTurn(r) {
		s.Hashes.Except(exceptionOf(r))
		return
	}
	s.Hashes.Earlier.Add(r.Segment, r.Hash)
	if r.Hash.IsZero() {
		s.Hashes.Except(hashtree.Exception{Segment: r.Segment})
	} else if exception, _ := s.Hashes.ExceptionFor(r.Segment); exception.IsEarly() {
		s.Hashes.Forget(r.Segment)
	}
}
