package index

import (
	"cmp"
	"slices"

	"tideline/internal/core/wire"
)

// One Prefetch reads at most maxPrefetchBytes of blocks, and pathBytes more for each tree. That is enough to reach a leaf.
const maxPrefetchBytes, pathBytes = 3 << 20, 4 << 10

// Prefetch reads the blocks that walks of some trees are about to need, for a Source that remembers them.
//
// A walk reads one block at a time, and in the archive each is a round trip. This reads a level of all the trees at a time,
// so n consecutive blocks take about log n round trips. It is only a hint: it stops at the first error, which the walk will
// meet for itself if it comes that far.
type Prefetch struct {
	Source Source
	From   wire.Index
	Floor  wire.Position
	// Batches is how many batches of a tree will be wanted, given the first of them.
	Batches func(first Pointer) int
}

// subtree is a block that has not been read, with the blocks beneath it.
type subtree struct {
	root  Pointer
	start wire.Offset // Of its first entry.
	from  wire.Index  // Its entries are at or after this.
	// horizon is the offset up to which its tree is wanted. It is 0 until the first wanted batch has been found.
	horizon *wire.Offset
}

// Run prefetches for these trees. It returns an index before which a walk needs no other block.
func (p Prefetch) Run(trees []Tree) wire.Index {
	var unread []subtree
	for i := range trees {
		top := block{children: trees[i].roots, pointers: trees[i].loose}
		unread = p.expand(unread, subtree{horizon: new(wire.Offset)}, top)
	}
	for budget := maxPrefetchBytes + pathBytes*len(trees); ; {
		var level []subtree
		level, unread = p.nextLevel(unread, &budget)
		if len(level) == 0 {
			covered := wire.Forever
			for _, s := range unread {
				covered = min(covered, s.from)
			}
			return covered
		}
		pointers := make([]Pointer, len(level))
		for i := range level {
			pointers[i] = level[i].root
		}
		pieces, err := p.Source.Fetch(pointers, IsBlock)
		if err != nil {
			return p.From
		}
		for i, piece := range pieces {
			var read block
			if wire.Unmarshal(piece, &read) != nil {
				return p.From
			}
			unread = p.expand(unread, level[i], read)
		}
	}
}

// nextLevel picks the subtrees that are known to be needed, in the log's order.
func (p Prefetch) nextLevel(unread []subtree, budget *int) (level, rest []subtree) {
	for _, s := range unread {
		needed := s.start < *s.horizon || s.start == holdsFirst
		if needed && int(s.root.Length) <= *budget {
			*budget -= int(s.root.Length)
			level = append(level, s)
		} else {
			rest = append(rest, s)
		}
	}
	slices.SortFunc(level, func(a, b subtree) int { return cmp.Compare(a.root.At, b.root.At) })
	return level, rest
}

// holdsFirst, as a subtree's start, says that the first wanted batch is in it.
const holdsFirst wire.Offset = 0

// wants passes over what has been deleted, since a read from the oldest entry starts after that.
func (p Prefetch) wants(pointer Pointer) bool {
	return pointer.End.Index > p.From && pointer.At >= p.Floor
}

// expand adds the wanted children of a block that has been read.
func (p Prefetch) expand(unread []subtree, parent subtree, read block) []subtree {
	start, from := parent.start, parent.from
	for _, child := range read.children {
		if p.wants(child) {
			unread = append(unread, subtree{root: child, start: start, from: from, horizon: parent.horizon})
			start, from = child.End.Offset, child.End.Index
		}
	}
	if start != holdsFirst {
		return unread
	}
	at := slices.IndexFunc(read.pointers, p.wants)
	if at >= 0 {
		first := read.pointers[at]
		// Batches differ in size, and frames by far more, so this goes by the mean of the block's.
		entries := read.pointers[len(read.pointers)-1].End.Offset - read.pointers[0].End.Offset + wire.Offset(read.pointers[0].Count)
		*parent.horizon = first.End.Offset + entries*wire.Offset(p.Batches(first))/wire.Offset(len(read.pointers))
	}
	return unread
}
