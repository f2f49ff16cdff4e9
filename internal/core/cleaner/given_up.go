package cleaner

import (
	"tideline/internal/core/storage/index"
	"tideline/internal/core/storage/packs"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// A collection passes what was given up, and leaves a gap for it that no read passes. See journal/erasing-past-a-loss.md.

func isGivenUp(reader *store.Reader, at wire.Position) bool { return reader.GivenUp.Overlaps(at, at+1) }

// walkTo goes through the whole log's index as far as some frames, and returns the time that it believed for each that has entries. It
// adds gaps for all before those: what the operator's rule has deleted, and what was given up.
func (c *collector) walkTo(reader *store.Reader, frames []wire.Frame) (times []int64, err error) {
	first, end := frames[0].FirstIndex(), frames[len(frames)-1].EndIndex()
	walker, from := packs.Walker{Source: reader, StandIns: c.standIns}, c.end.Index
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
		if isGivenUp(reader, trouble.Block.At) {
			c.rebuild, c.rebuildAt = index.NewRebuild(*trouble, c.view.Moved), trouble.Block.At
		}
	}
	return times, err
}

func (c *collector) stepRebuild(reader *store.Reader) error {
	err := c.rebuild.Step(store.Scanner{Reader: reader, ChunkBytes: stepPacks * c.writer.PackBytes})
	standIn, done := c.rebuild.Result()
	if done {
		if c.standIns == nil {
			c.standIns = make(map[wire.Position]index.StandIn)
		}
		c.standIns[c.rebuildAt] = standIn
	}
	if done || err != nil {
		c.rebuild = nil
	}
	return err
}
