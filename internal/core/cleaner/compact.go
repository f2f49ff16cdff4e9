package cleaner

import (
	"crypto/sha256"

	"tideline/internal/core/storage/index"
	"tideline/internal/core/storage/packs"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// leastItemBytes is what even the smallest batch takes of a step.
const leastItemBytes = 128

// keyHash stands for a key. A user chooses keys, so only a strong hash keeps one from superseding another.
type keyHash [16]byte

func hashKey(key []byte) keyHash {
	hash := sha256.Sum256(key)
	return keyHash(hash[:])
}

type phase uint8

const (
	notingKeys phase = iota
	bounding         // It finds where the new base is to end, and what that covers.
	writing
)

// compactor is the job that makes a stream's next base. It first notes where each key last appears above the old base's clean part, for as far as
// its table has room. It then copies the old base and that part, less what the table supersedes, and the rest of the stream too if it must cover
// that. A step that fails can be repeated.
type compactor struct {
	view packs.View
	old  packs.Base
	removals
	writer *packs.Writer
	rebase wire.Rebase

	aged    wire.Index  // It leaves the log's entries from here on alone.
	ripe    wire.Offset // The tombstones before this have been kept for long enough.
	maxKeys int
	isLarge bool
	// mustCover is the least that the new base may cover.
	mustCover wire.Position

	latest  map[keyHash]wire.Offset
	phase   phase
	at, end wire.Index  // How far it has copied, and is to.
	offset  wire.Offset // How far it has copied, too.
	// lostPacks is set only if the base is to be kept without those. Otherwise the stream is better read from its own index.
	lostPacks wire.Spans
	memo      memo
	standIns
}

func (*compactor) prepare(*Cleaner) bool { return true }

func (c *compactor) step(reader *store.Reader) error {
	if c.relisting != nil {
		return c.stepRelisting(reader, &c.view, stepPacks*c.writer.PackBytes)
	}
	if c.rebuild != nil {
		return c.stepRebuild(reader, stepPacks*c.writer.PackBytes)
	}
	c.memo.beginStep(reader, 0)
	err := c.compactSome(&c.memo)
	if lost, isLost := err.(*index.LostBlock); isLost {
		if c.beginRebuild(reader, &c.view, lost); c.rebuild != nil {
			return nil
		}
	}
	return err
}

func (c *compactor) skipExpired(floor wire.Position) wire.Position {
	if c.relisting == nil { // That has a floor of its own.
		c.view.Floor, c.view.Moved = c.old.FloorUnder(floor), max(c.view.Moved, floor)
	}
	return c.view.Moved
}

func (c *compactor) compactSome(source *memo) error {
	switch c.phase {
	case notingKeys:
		return c.noteKeys(source)
	case bounding:
		return c.bound(source)
	}
	pieces, err := c.next(source, c.at, c.end)
	if err != nil {
		return err
	}
	for i := 0; i < len(pieces); i++ {
		parts := pieces[i : i+1]
		if gap := &pieces[i]; gap.IsGap() {
			gap.First, gap.FirstOffset = max(gap.First, c.at), max(gap.FirstOffset, c.offset)
		} else if parts, err = cut(nil, pieces[i], c.judge); err != nil {
			return err
		}
		for _, part := range parts {
			c.writer.Add(part.Item, part.data)
		}
		c.at, c.offset = pieces[i].End.Index, pieces[i].End.Offset
	}
	if c.at >= c.end {
		c.writer.Flush(&c.rebase)
	}
	return nil
}

func (c *compactor) noteKeys(source *memo) error {
	pieces, err := c.next(source, c.rebase.CleanIndex, c.aged)
	for i := 0; err == nil && i < len(pieces) && len(c.latest) < c.maxKeys; i++ {
		if offset := pieces[i].FirstOffset; !pieces[i].IsGap() {
			err = wire.Batch(pieces[i].data).ScanStored(func(record wire.RawRecord) {
				if record.Key != nil && c.causeAt(offset) == wire.Live {
					c.latest[hashKey(record.Key)] = offset
				}
				offset++
			})
		}
		c.rebase.CleanIndex, c.rebase.CleanOffset = pieces[i].End.Index, pieces[i].End.Offset
	}
	if err == nil && (len(pieces) == 0 || len(c.latest) >= c.maxKeys) {
		c.phase = bounding
	}
	return err
}

// bound looks for the first entry that the new base would lack. If it cannot tell, the new one reaches as far as the old.
func (c *compactor) bound(source *memo) error {
	c.end, c.rebase.Reaches = max(c.rebase.CleanIndex, c.old.Tree.End.Index), c.writer.Template.Began
	walker := packs.Walker{Source: source, StandIns: c.made}
	err := walker.Walk(&c.view, func(end index.Place) bool { return end.Index > c.end && end.Offset > c.start }, func(item packs.Item) bool {
		if item.Cause != wire.CauseDeleted {
			c.rebase.Reaches = item.Was
		}
		return item.Cause == wire.CauseDeleted
	})
	if err != nil {
		c.rebase.Reaches = c.old.Reaches
	}
	if c.phase = writing; c.rebase.Reaches < c.mustCover {
		c.end, c.rebase.Reaches = c.view.Tree.End.Index, c.writer.Template.Began
	}
	if c.rebase.Covers = c.rebase.Reaches; c.writer.Template.Extends != 0 {
		c.rebase.Covers = min(c.rebase.Covers, c.old.Oldest)
	}
	return nil
}

// judge decides and counts a record. The clean part's last stays even if it is a ripe tombstone, since Kafka's consumers reach a
// partition's end only by a record.
func (c *compactor) judge(offset wire.Offset, record *wire.RawRecord) wire.Cause {
	if cause := c.causeAt(offset); cause != wire.Live || offset >= c.rebase.CleanOffset {
		return cause
	}
	isLast := offset+1 == c.rebase.CleanOffset
	isTombstone := record.Key != nil && record.Value == nil && !isLast
	if record.Key != nil && c.latest[hashKey(record.Key)] > offset || isTombstone && offset < c.ripe {
		return wire.CauseSuperseded
	}
	if c.rebase.Records++; isTombstone {
		c.rebase.Tombstones++
	}
	return wire.Live
}

// next reads a step's worth of the items that end after one index, and by another.
func (c *compactor) next(source *memo, after, by wire.Index) ([]piece, error) {
	if after >= by {
		return nil, nil
	}
	budget := stepPacks * c.writer.PackBytes
	if c.view.Moved.Segment() < source.First {
		if c.isLarge {
			budget *= archiveSteps
		}
		source.scout(&c.view, after, by, budget)
	}
	var items []packs.Item
	walker := packs.Walker{Source: source, StandIns: c.made, GivenUp: c.lostPacks, SkipsTrimmed: true}
	take := func(item packs.Item) bool {
		if item.End.Index > by {
			return false
		}
		if !item.IsGap() && item.End.Index > c.view.Base.End.Index && isGivenUp(source.Reader, item.At) {
			item = item.Removed(wire.CauseLost)
		}
		if cause := c.causeOf(item.FirstOffset, item.End.Offset); cause != wire.Live && (!item.IsGap() || item.Cause == wire.CauseLost) {
			item = item.Removed(cause)
		}
		items, budget = append(items, item), budget-max(int(item.Length), leastItemBytes)
		return budget > 0 && item.End.Index < by
	}
	err := walker.Walk(&c.view, func(end index.Place) bool { return end.Index > after }, take)
	if hole, isHole := err.(*index.Hole); isHole && !hole.MayMend {
		take(packs.GapOf(hole))
	} else if err != nil {
		return nil, err
	}
	return fetch(source, items)
}
