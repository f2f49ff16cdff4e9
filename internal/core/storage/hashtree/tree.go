// Package hashtree is the Merkle tree that makes edits to the archive detectable.
//
// A reader wants a few blocks of a 64 MiB segment, so one hash for the whole segment would not do. Each segment has a
// [BlockList] with a hash for each of its blocks, and the log records the hash of that list.
//
// The state cannot keep a hash for every segment, because it must not grow with the log. So the hashes of 64
// consecutive segments form a page, the hashes of 64 pages form a page of the next level, and so on. The state keeps
// only the unfinished page of each level, which is a [Tree]. Finished pages and block lists are objects in the archive:
//
//	in the state      level 1: [h h]          level 0: [h h h]
//	                            │ │                     │ │ │
//	in the archive           page page                  block lists of segments 128 to 130
//	                            │ │
//	                 block lists of segments 0 to 63, and 64 to 127
//
// Every object in the tree can be computed again from those beneath it, so losing one loses nothing. A run of lost objects
// can take a page together with some of its segments, so a page of level 1 is stored at both ends of the segments that it covers.
package hashtree

import (
	"slices"

	"tideline/internal/core/wire"
)

const (
	fanoutBits = 6
	// Fanout is how many hashes a page holds.
	Fanout = 1 << fanoutBits
	// levels is enough for every segment number.
	levels    = 6
	hashBytes = len(wire.Hash{})
	// PageBytes is the size of a finished page.
	PageBytes = Fanout * hashBytes
)

// Node names a block list (level 0, numbered by its segment) or a page.
type Node struct {
	Level  int
	Number uint64
}

// Above is the node at a level that covers the segment.
func Above(segment wire.Segment, level int) Node {
	return Node{Level: level, Number: uint64(segment) >> (fanoutBits * level)}
}

// FirstSegment is the first segment that the node covers.
func (n Node) FirstSegment() wire.Segment { return wire.Segment(n.Number << (fanoutBits * n.Level)) }

// LastSegment is the last segment that the node covers.
func (n Node) LastSegment() wire.Segment {
	return wire.Segment((n.Number+1)<<(fanoutBits*n.Level) - 1)
}

// Child is one of the nodes whose hashes a page holds.
func (n Node) Child(i int) Node { return Node{Level: n.Level - 1, Number: n.Number*Fanout + uint64(i)} }

// slot is where the node's hash lies in the page above it.
func (n Node) slot() int { return int(n.Number % Fanout) }

// HashIn finds the node's hash in the page above it.
func (n Node) HashIn(page []byte) wire.Hash { return wire.Hash(page[n.slot()*hashBytes:]) }

// SetIn puts the node's hash in the page above it.
func (n Node) SetIn(page []byte, hash wire.Hash) { copy(page[n.slot()*hashBytes:], hash[:]) }

// Page is a finished page, as the archive stores it: its hashes one after another.
type Page struct {
	Node Node
	Data []byte
}

// Tree is the top of the Merkle tree. It is a value: a copy is not affected by later additions.
type Tree struct {
	// The segments from From up to End have hashes. Earlier ones were deleted, or archived by a release without hashes.
	From, End wire.Segment
	// open is the unfinished page of each level. A node that lies wholly before From has a zero hash.
	open [levels][]byte
}

// openBytes is the length of a level's unfinished page.
func (t *Tree) openBytes(level int) int { return Above(t.End, level).slot() * hashBytes }

// FinishesPage reports whether adding the segment's hash will finish a page.
func FinishesPage(segment wire.Segment) bool { return Above(segment, 0).slot() == Fanout-1 }

// Add appends the hash of a segment at or after End, and returns the pages that this finishes.
func (t *Tree) Add(segment wire.Segment, hash wire.Hash) (finished []Page) {
	if segment > t.End {
		// Segments are skipped only when everything before them was deleted or has no hash, so start afresh.
		*t = Tree{From: segment, End: segment}
		for level := range t.open {
			t.open[level] = make([]byte, t.openBytes(level))
		}
	}
	t.End++
	for level := range t.open {
		page := slices.Concat(t.open[level], hash[:])
		if len(page) < PageBytes {
			t.open[level] = page
			break
		}
		t.open[level] = nil
		finished = append(finished, Page{Node: Above(segment, level+1), Data: page})
		hash = wire.HashOf(page)
	}
	return finished
}

// Covers reports whether the segment has a hash.
func (t *Tree) Covers(segment wire.Segment) bool { return t.From <= segment && segment < t.End }

// Root is the node above a covered segment whose hash the tree itself holds, and that hash.
func (t *Tree) Root(segment wire.Segment) (Node, wire.Hash) {
	level := 0
	for Above(segment, level+1) != Above(t.End, level+1) {
		level++
	}
	root := Above(segment, level)
	return root, root.HashIn(t.open[level])
}

// Equal reports whether two trees hold the same hashes.
func (t *Tree) Equal(other *Tree) bool {
	return slices.Equal(wire.Marshal(nil, t), wire.Marshal(nil, other))
}

// Fields lists the tree's fields for a codec.
func (t *Tree) Fields(c *wire.Codec) {
	wire.Uint(c, &t.From)
	wire.Uint(c, &t.End)
	for level := range t.open {
		c.Bytes(&t.open[level])
		c.Require(len(t.open[level]) == t.openBytes(level))
		if c.Decoding() {
			t.open[level] = slices.Clone(t.open[level]) // Or it would keep the whole encoded state in memory.
		}
	}
}
