package cleaner

import (
	"errors"

	"tideline/internal/core/storage/index"
	"tideline/internal/core/storage/packs"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// A collection or a compaction passes what was given up, and leaves a gap for it that no read passes. See journal/decisions/removal/erasing-past-a-loss.md.

func isGivenUp(reader *store.Reader, at wire.Position) bool { return reader.GivenUp.Overlaps(at, at+1) }

// itemsOf lists the next pack of the old base. One that was given up had the only copy of its entries.
func (c *collector) itemsOf(pack index.Pointer) ([]packs.Item, error) {
	switch {
	case !isGivenUp(c.memo.Reader, pack.At):
		return packs.ReadDirectory(&c.memo, pack)
	case pack.End.Index == c.end.Index:
		return nil, nil
	}
	gap := packs.Item{Cause: wire.CauseLost, First: c.end.Index, Was: wire.Position(pack.End.Offset)}
	gap.End = pack.End
	return []packs.Item{gap}, nil
}

// walkTo goes through the whole log's index as far as some frames, and returns the time that it believed for each that has entries. It
// adds gaps for all before those: what the operator's rule has deleted, and what was given up.
func (c *collector) walkTo(reader *store.Reader, frames []wire.Frame) (times []int64, err error) {
	first, end := frames[0].FirstIndex(), frames[len(frames)-1].EndIndex()
	walker, from := packs.Walker{Source: &c.memo, StandIns: c.made}, c.end.Index
	if from >= end {
		return nil, nil
	}
	lose := func(to wire.Index, time int64) {
		gap := packs.Item{Cause: wire.CauseLost, First: c.end.Index, Was: frames[0].Start() - 1}
		gap.End = index.Place{Index: to, Time: max(time, c.end.Time)}
		c.add(piece{Item: gap})
	}
	err = walker.Walk(&c.view, func(end index.Place) bool { return end.Index > from }, func(item packs.Item) bool {
		switch {
		case item.IsGap():
			item.First = max(item.First, c.end.Index) // The rule may have deleted a block of which some was copied.
			c.add(piece{Item: item})
		case item.End.Index <= first:
			lose(item.End.Index, item.End.Time)
		default:
			times = append(times, item.End.Time)
		}
		return item.End.Index < end
	})
	switch trouble := err.(type) {
	case *index.Hole:
		if c.end.Index < first {
			lose(first, min(frames[0].Time(), trouble.Block.Block.End.Time))
			return c.walkTo(reader, frames)
		}
	case *index.LostBlock:
		c.beginRebuild(reader, &c.view, trouble)
	}
	return times, err
}

// standIns takes the place of the blocks of an index that a pass finds to be gone for good.
type standIns struct {
	made    map[wire.Position]index.StandIn
	rebuild interface {
		Step(index.Log) error
		Result() (standIn index.StandIn, done bool)
	}
	rebuildAt wire.Position
	relisting *packs.Relisting // Of the pass's old base. It comes before all else.
}

func (s *standIns) stepRelisting(reader *store.Reader, view *packs.View, chunkBytes int) error {
	err := s.relisting.Step(store.Scanner{Reader: reader, ChunkBytes: chunkBytes})
	if tree, done := s.relisting.Result(); done {
		view.Base, s.relisting = tree, nil
	}
	return err
}

// beginRebuild passes over a block that may yet be mended.
func (s *standIns) beginRebuild(reader *store.Reader, view *packs.View, lost *index.LostBlock) {
	switch s.rebuildAt = lost.Block.At; {
	case errors.Is(lost, packs.ErrNotCollected):
		s.rebuild = packs.NewRebuild(*lost, view.Whole)
	case isGivenUp(reader, lost.Block.At):
		s.rebuild = index.NewRebuild(*lost, view.Moved)
	}
}

func (s *standIns) stepRebuild(reader *store.Reader, chunkBytes int) error {
	err := s.rebuild.Step(store.Scanner{Reader: reader, ChunkBytes: chunkBytes})
	standIn, done := s.rebuild.Result()
	if done {
		if s.made == nil {
			s.made = make(map[wire.Position]index.StandIn)
		}
		s.made[s.rebuildAt] = standIn
	}
	if done || err != nil {
		s.rebuild = nil
	}
	return err
}
