package feed

import (
	"cmp"
	"slices"

	"tideline/internal/core/storage/index"
	"tideline/internal/core/storage/packs"
	"tideline/internal/core/wire"
)

// forwarder is index.Prefetch for trees that lead into a collected part of the log. Each of their blocks and batches is found by a walk of
// the whole log's base and a pack's directory, which in the archive are round trips, one after another. A forwarder takes each of many
// pointers as far as it can with what has been read, and then reads all that they lack together.
//
// It is the Prefetch's index.Memo, and has the tracker know each block under its old position too.
type forwarder struct {
	*tracker
	whole   index.Tree
	moved   wire.Position
	lacking wants
	awaited []index.Pointer // The blocks that the Prefetch has asked for.
}

const (
	// A look has up to forwardedBatches in up to forwardedPacks, so that their directories fit in the tracker.
	forwardedBatches, forwardedPacks = 8 << 10, 2 * index.PrefetchBlocks
	// A level of a tree takes at least tripsPerLevel: one for the directory, and one for the block.
	tripsPerLevel = 2
)

// step takes at most one round trip, and returns an index before which walks of the trees need none.
func (f *forwarder) step(ahead index.Prefetch, trees []index.Tree) (covered wire.Index, hasRead bool) {
	ahead.Memo, f.lacking.tracker = f, f.tracker
	ahead.Pace = tripsPerLevel * min(ahead.Pace, wire.Offset(forwardedBatches/len(trees)+1))
	f.wantDirectories(ahead, trees)
	_, _ = ahead.Step(trees)
	if known := len(f.known); len(f.lacking.blocks) > 0 && !f.isFull() {
		hasRead = f.lacking.fetchAll() == nil && len(f.known) > known
		for _, block := range f.awaited {
			f.follow(block)
		}
	}
	first, covered := f.wantDirectories(ahead, trees)
	if covered = min(covered, ahead.Covered(trees)); covered <= first { // A look that finds nothing would end the replay.
		return 0, hasRead
	}
	return covered, hasRead
}

// Fetch only notes what the blocks lack.
func (f *forwarder) Fetch(blocks []index.Pointer, _ index.Check) ([][]byte, error) {
	for _, block := range blocks {
		if !f.follow(block) {
			f.awaited = append(f.awaited, block)
		}
	}
	return nil, nil
}

// follow reports whether a block is at hand.
func (f *forwarder) follow(old index.Pointer) bool {
	block, err := old, error(nil)
	if old.At < f.moved {
		if block, err = (&packs.Finder{Base: f.whole}).Block(&f.lacking, old); err != nil {
			return false
		}
	}
	data, err := f.lacking.Fetch([]index.Pointer{block}, index.IsBlock)
	if err == nil {
		f.remember(old, data[0])
	}
	return err == nil
}

// wantDirectories notes those that the trees' next batches lack. It returns where the first batch is, and an index before which none is lacking.
func (f *forwarder) wantDirectories(ahead index.Prefetch, trees []index.Tree) (first, covered wire.Index) {
	first, covered = wire.Forever, wire.Forever
	for i := range trees {
		batches, directories, passed := forwardedBatches/len(trees)+1, forwardedPacks/len(trees)+1, ahead.From
		_ = trees[i].Walk(index.Walk{
			Source: oneTrip{f.tracker, -1}, Floor: ahead.Floor, Gone: func() error { return nil },
			Wanted: func(end index.Place) bool { return end.Index > ahead.From },
			Visit: func(batch index.Pointer) bool {
				if first = min(first, batch.First()); batch.At >= f.moved || batch.First() >= ahead.Until {
					return false
				}
				if batches--; batch.End.Index > passed {
					var isAtHand bool
					if passed, isAtHand = f.wantDirectory(max(passed, batch.First())); !isAtHand {
						covered = min(covered, batch.First())
					}
					directories--
				}
				if min(batches, directories) == 0 {
					covered = min(covered, batch.End.Index)
				}
				return min(batches, directories) > 0
			},
		})
	}
	return first, covered
}

// wantDirectory returns the index up to which other batches need the same directory, or lack the same block of the base.
func (f *forwarder) wantDirectory(at wire.Index) (until wire.Index, isAtHand bool) {
	lacked := len(f.lacking.blocks)
	_ = f.whole.Walk(index.Walk{
		Source: &f.lacking, Wanted: func(end index.Place) bool { return end.Index > at },
		Visit: func(directory index.Pointer) bool {
			directory.Count, until = 0, directory.End.Index // See packs.ReadDirectory.
			_, _ = f.lacking.Fetch([]index.Pointer{directory}, index.IsBlock)
			return false
		},
	})
	if len(f.lacking.blocks) > lacked {
		return f.lacking.blocks[lacked].End.Index, false
	}
	return until, true
}

// fetchAll reads together what it was asked for in vain.
func (w *wants) fetchAll() error {
	slices.SortFunc(w.blocks, func(a, b index.Pointer) int { return cmp.Compare(a.At, b.At) })
	_, err := w.tracker.Fetch(slices.CompactFunc(w.blocks, func(a, b index.Pointer) bool { return a.At == b.At }), index.IsBlock)
	return err
}
