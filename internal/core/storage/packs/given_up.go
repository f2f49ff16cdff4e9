package packs

import (
	"slices"

	"tideline/internal/core/storage/index"
	"tideline/internal/core/wire"
)

// MayBeLost reports whether any of the base may have been given up, and from which index. The state does not say where the packs
// beneath a block lie.
func (b *Base) MayBeLost(givenUp wire.Spans) (from wire.Index, may bool) {
	for _, p := range slices.Concat(b.Tree.Roots(), b.Tree.LoosePointers()) {
		if givenUp.Overlaps(p.At, p.At+1) || p.LeadsToBlock() && givenUp.Overlaps(b.Oldest, p.At) {
			return from, true
		}
		from = p.End.Index
	}
	return from, false
}

// IsLost reads the base's blocks to settle that. It passes over what lay before floor, which the operator's rule has deleted.
func (b *Base) IsLost(source index.Source, givenUp wire.Spans, floor wire.Position) (isLost bool, err error) {
	if _, may := b.MayBeLost(givenUp); !may {
		return false, nil
	}
	err = b.Tree.Walk(index.Walk{
		Source: source, Wanted: func(index.Place) bool { return true }, MovedBefore: floor,
		Forward: func(index.Pointer, index.Place) (index.Pointer, bool, error) { return index.Pointer{}, true, nil },
		Visit: func(p index.Pointer) bool {
			isLost = givenUp.Overlaps(p.At, p.At+1)
			return !isLost
		},
	})
	if lost, isBlock := err.(*index.LostBlock); isBlock && givenUp.Overlaps(lost.Block.At, lost.Block.At+1) {
		return true, nil
	}
	return isLost, err
}

// GapOf describes the entries that a walk of a stream found to be lost.
func GapOf(hole *index.Hole) Item {
	gap := gapOver(index.Pointer{End: hole.End, At: hole.Block.Block.At}, hole.After).Removed(wire.CauseLost)
	gap.First = max(gap.First, hole.From)
	return gap
}
