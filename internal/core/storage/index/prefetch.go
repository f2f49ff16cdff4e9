package index

import (
	"cmp"
	"math/bits"
	"slices"

	"tideline/internal/core/wire"
)

// PrefetchBlocks is the most that one step of a Prefetch reads, unless there are more trees.
const PrefetchBlocks = 512

// Memo is a Source that remembers the blocks which it has read.
type Memo interface {
	Source
	// Recall returns nil for a block that it would have to read.
	Recall(Pointer) []byte
}

// Prefetch reads the blocks that walks of some trees are about to need.
//
// A walk reads one block at a time, and in the archive each is a round trip. A step of this reads all the wanted blocks whose parents are
// known, so n consecutive blocks take about log n steps, and a long scan that takes a step now and then never waits for a descent.
// It is only a hint: a walk meets any error for itself, if it comes that far.
type Prefetch struct {
	Memo        Memo
	From, Until wire.Index
	Floor       wire.Position
	// Pace is how many entries of each tree are used up between steps. A subtree is entered as many steps early as it has levels.
	Pace wire.Offset
	// Batches may be nil. It asks for so many more batches of a tree, once the first has been found.
	Batches func(first Pointer) int
}

// subtree is a block, with the blocks beneath it.
type subtree struct {
	root   Pointer
	after  Place // Where the stream ends before its first entry.
	levels int
	slack  int64 // How many steps it could wait, at the Pace.
}

// Step takes at most one round trip. It reports whether there was anything to read.
func (p Prefetch) Step(trees []Tree) (hasRead bool, err error) {
	var wanted []subtree
	for i := range trees {
		wanted = append(wanted, p.survey(&trees[i]).unread...)
	}
	if len(wanted) == 0 {
		return false, nil
	}
	slices.SortStableFunc(wanted, func(a, b subtree) int {
		return cmp.Or(cmp.Compare(a.slack, b.slack), cmp.Compare(a.after.Index, b.after.Index))
	})
	pointers := make([]Pointer, min(len(wanted), max(PrefetchBlocks, len(trees))))
	for i := range pointers {
		pointers[i] = wanted[i].root
	}
	slices.SortFunc(pointers, func(a, b Pointer) int { return cmp.Compare(a.At, b.At) })
	_, err = p.Memo.Fetch(pointers, IsBlock)
	return true, err
}

// Covered is an index before which walks need no block that has not been read.
func (p Prefetch) Covered(trees []Tree) wire.Index {
	covered := wire.Forever
	for i := range trees {
		covered = min(covered, p.survey(&trees[i]).covered)
	}
	return covered
}

// frontier is where the known part of a tree ends.
type frontier struct {
	Prefetch
	// horizon is the offset up to which the tree is wanted now. It is 0 on the way down to the first wanted batch.
	horizon wire.Offset
	unread  []subtree // Those before the horizon.
	covered wire.Index
}

func (p Prefetch) survey(tree *Tree) *frontier {
	f := &frontier{Prefetch: p, covered: wire.Forever}
	f.through(tree.roots, tree.blocks, Place{})
	return f
}

// wants passes over what has been deleted, since a read from the oldest entry starts after that.
func (p Prefetch) wants(pointer Pointer) bool {
	return pointer.End.Index > p.From && pointer.At >= p.Floor
}

// through takes siblings that have so many blocks in all. Each bit of that number is one's size.
func (f *frontier) through(siblings []Pointer, blocks uint64, after Place) {
	for _, root := range siblings {
		levels := max(1, bits.Len64(blocks))
		if f.wants(root) {
			f.enter(subtree{root: root, after: after, levels: levels})
		}
		after, blocks = root.End, blocks&^(1<<(levels-1))
	}
}

func (f *frontier) enter(s subtree) {
	const spareSteps = 2
	data := f.Memo.Recall(s.root)
	if data == nil && f.horizon == 0 {
		f.horizon = s.after.Offset + 1
	}
	if f.Pace > 0 {
		s.slack = int64(s.after.Offset-f.horizon)/int64(f.Pace) - int64(s.levels+spareSteps)
	}
	isNear := (s.after.Offset < f.horizon || s.slack < 0) && s.after.Index < f.Until
	if isWanted := f.horizon == 0 || isNear; !isWanted || data == nil {
		if f.covered = min(f.covered, s.after.Index); isWanted {
			f.unread = append(f.unread, s)
		}
		return
	}
	// Each step passes thousands of known blocks, so only their children are decoded. The walk notices one that is malformed.
	var codec wire.Codec
	codec.StartDecoding(data)
	children := decodePointers(&codec, nil)
	if codec.Failed() {
		return
	}
	if f.through(children, 1<<len(children)-1, s.after); f.horizon == 0 {
		f.beginAmong(decodePointers(&codec, nil))
	}
}

func (f *frontier) beginAmong(pointers []Pointer) {
	at := slices.IndexFunc(pointers, f.wants)
	if at < 0 {
		return
	}
	var wanted wire.Offset
	if f.Batches != nil {
		// Batches differ in size, and frames by far more, so this goes by the mean of the block's.
		entries := pointers[len(pointers)-1].End.Offset - pointers[0].End.Offset + wire.Offset(pointers[0].Count)
		wanted = entries * wire.Offset(f.Batches(pointers[at])) / wire.Offset(len(pointers))
	}
	f.horizon = pointers[at].End.Offset + wanted
}
