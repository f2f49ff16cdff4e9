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
	// Amendments is in the order of the segments, and is never changed in place. An exception that was made later overrides one.
	Amendments []wire.Amendment
	// Recent is the latest finished pages of level 1, oldest first, and is never changed in place. After a fork the archive may
	// have only the other side's, and this side's cannot be computed again once any of its segments is lost.
	// Replicas may differ in which they have, so it is only a cache.
	Recent [][]byte
}

// recentPages bounds Recent at 128 KiB. At the default size of a segment that covers 256 GiB.
const recentPages = 64

// Add is Tree.Add, and keeps the page that it finishes.
func (f *Forest) Add(segment wire.Segment, hash wire.Hash) (finished []Page) {
	if finished = f.Tree.Add(segment, hash); len(finished) > 0 {
		kept := f.Recent[max(len(f.Recent)+1-recentPages, 0):]
		f.Recent = append(slices.Clip(kept), finished[0].Data)
	}
	return finished
}

// RecentPage is the page with this hash, or nil if that is not among the Recent.
func (f *Forest) RecentPage(hash wire.Hash) []byte {
	for _, page := range f.Recent {
		if wire.HashOf(page) == hash {
			return page
		}
	}
	return nil
}

// CodeRecent lists those pages for a codec.
func (f *Forest) CodeRecent(c *wire.Codec) {
	wire.Each(c, &f.Recent, func(c *wire.Codec, page *[]byte) {
		if c.Bytes(page); c.Decoding() {
			*page = slices.Clone(*page) // Or it would keep the whole encoded state in memory.
		}
	})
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
		amended, found := f.AmendmentOf(segment)
		return Exception{Segment: amended.Segment, InTree: amended.InTree, Actual: amended.Actual}, found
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
