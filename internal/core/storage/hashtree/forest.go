package hashtree

import (
	"slices"

	"tideline/internal/core/wire"
)

// maxExceptions bounds those that damage to the archive makes. The early ones are bounded by what the disks held at an upgrade.
const maxExceptions = 1024

// Forest is all that the state knows of the archive's hashes. Like a Tree, it is a value.
type Forest struct {
	// Tree has the segments that were hashed as they were archived.
	Tree
	// Earlier has those before them, which were archived without a hash and are given one afterwards, oldest first.
	// It finishes only pages that lie wholly before Tree.From, so the two trees share no object.
	Earlier Tree
	// Exceptions is never changed in place.
	Exceptions []Exception
}

// Exception is a segment whose object does not have the hash that its tree has for it. A finished page cannot be changed,
// so both hashes are kept: the old one is needed to compute that page again.
type Exception struct {
	Segment wire.Segment
	InTree  wire.Hash
	Actual  wire.Hash // Zero if the segment has no hash, because it was damaged when its turn came.
}

// IsEarly reports whether the exception is only a hash that was recorded before the segment's turn. It ends when Earlier gets there.
func (e Exception) IsEarly() bool { return e.InTree == e.Actual && !e.Actual.IsZero() }

// Fields lists the exception's fields for a codec.
func (e *Exception) Fields(c *wire.Codec) {
	wire.Uint(c, &e.Segment)
	e.InTree.Fields(c)
	e.Actual.Fields(c)
}

// TreeOf is the tree that has a place for the segment, or nil.
func (f *Forest) TreeOf(segment wire.Segment) *Tree {
	switch {
	case f.Tree.Covers(segment):
		return &f.Tree
	case f.Earlier.Covers(segment):
		return &f.Earlier
	}
	return nil
}

// ExceptionFor finds the segment's exception, if it has one.
func (f *Forest) ExceptionFor(segment wire.Segment) (Exception, bool) {
	at := slices.IndexFunc(f.Exceptions, func(e Exception) bool { return e.Segment == segment })
	if at < 0 {
		return Exception{}, false
	}
	return f.Exceptions[at], true
}

// Covers reports whether the segment has a hash.
func (f *Forest) Covers(segment wire.Segment) bool {
	if exception, found := f.ExceptionFor(segment); found {
		return !exception.Actual.IsZero()
	}
	return f.TreeOf(segment) != nil
}

// MayExcept reports whether there is room to record damage to the segment.
func (f *Forest) MayExcept(segment wire.Segment) bool {
	others := 0
	for _, e := range f.Exceptions {
		if !e.IsEarly() && e.Segment != segment {
			others++
		}
	}
	return others < maxExceptions
}

// Except adds an exception, in place of any for the same segment.
func (f *Forest) Except(exception Exception) {
	f.Forget(exception.Segment)
	f.Exceptions = append(f.Exceptions, exception)
}

// Forget removes the segment's exception.
func (f *Forest) Forget(segment wire.Segment) {
	f.Exceptions = slices.DeleteFunc(slices.Clone(f.Exceptions), func(e Exception) bool { return e.Segment == segment })
}
