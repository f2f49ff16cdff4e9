package packs

import (
	"cmp"
	"errors"
	"fmt"
	"sort"

	"tideline/internal/core/storage/index"
	"tideline/internal/core/wire"
)

// View is a snapshot of where a stream's entries are, or with no name, the whole log's.
type View struct {
	Stream string
	Tree   index.Tree // Of all that was ever appended.
	Base   index.Tree // Its own base, which takes the place of the Tree's start.
	Whole  index.Tree // The whole log's base.
	Start  wire.Offset
	// The operator's rule has deleted what was saved before Floor. What lay from there up to Moved has been collected, or its base covers.
	Floor, Moved wire.Position
	FormerEnd    wire.Offset // See Base.
}

// Walker goes through views' items. It keeps the last directory that it was forwarded by.
type Walker struct {
	Source   index.Source
	Blocks   *index.BlockCache
	StandIns map[wire.Position]index.StandIn
	// SkipsDeleted passes over, unread, the whole log's packs that have only deleted entries.
	SkipsDeleted bool
	// SkipsTrimmed makes one gap of each block of a stream's index that has only trimmed entries, unread.
	SkipsTrimmed bool
	// GivenUp makes a gap of each pack of the view's own base that lies there. Only the end of such a gap is known.
	GivenUp wire.Spans
	// Directories counts those that it has read.
	Directories int

	forwards Finder
}

// Walk visits the batches and gaps from the first that is wanted, for as long as visit returns true. Beyond its base the whole log's
// items are frames. Once wanted is true it must stay so.
func (w *Walker) Walk(v *View, wanted func(index.Place) bool, visit func(Item) bool) error {
	t := traversal{Walker: w, View: v, wanted: wanted, visit: visit}
	if v.Base.End.Index > 0 && (v.Stream == "" || wanted(v.Base.End)) {
		if err := t.throughBase(); err != nil || t.stopped {
			return err
		}
	}
	t.reached = v.Base.End
	t.wanted = func(end index.Place) bool { return end.Index > v.Base.End.Index && wanted(end) }
	walk := index.Walk{
		Source: w.Source, Blocks: w.Blocks, Stream: v.Stream, StandIns: w.StandIns, Wanted: t.wanted,
		MovedBefore: v.Moved, Forward: t.forward,
		Visit: func(p index.Pointer) bool { return t.offer(ItemOf(p)) },
	}
	if w.SkipsTrimmed {
		walk.MovedBefore = ^wire.Position(0)
	}
	return v.Tree.Walk(walk)
}

type traversal struct {
	*Walker
	*View
	wanted  func(index.Place) bool
	visit   func(Item) bool
	reached index.Place // No item that is still to come begins before this.
	stopped bool
}

func (t *traversal) offer(item Item) (more bool) {
	if item.IsBlock() {
		return true
	}
	if t.Stream == "" {
		item.FirstOffset, item.End.Offset = wire.Offset(item.First), wire.Offset(item.End.Index)
	} else if item.First < t.reached.Index {
		item.First, item.FirstOffset = t.reached.Index, t.reached.Offset
	}
	switch {
	case item.Was < t.Floor:
		item = item.Removed(wire.CauseDeleted)
	case item.IsGap() && item.End.Offset <= t.Start:
		item.Cause = wire.CauseTrimmed
	}
	t.stopped = t.wanted(item.End) && !t.visit(item)
	return !t.stopped
}

func (t *traversal) throughBase() error {
	var trouble error
	err := t.Base.Walk(index.Walk{
		Source: t.Source, MovedBefore: t.Moved,
		Wanted: func(end index.Place) bool {
			isSkipped := t.SkipsDeleted && t.Stream == "" && wire.Position(end.Offset) < t.Floor // See directory.end.
			return !isSkipped && t.wanted(end)
		},
		Forward: func(p index.Pointer, after index.Place) (index.Pointer, bool, error) { // Only the rule deletes a base's packs.
			return index.Pointer{}, t.offer(gapOver(p, after)), nil
		},
		Visit: func(p index.Pointer) bool {
			if t.GivenUp.Overlaps(p.At, p.At+1) {
				return t.offer(gapOver(p, index.Place{}).Removed(wire.CauseLost))
			}
			var items []Item
			t.Directories++
			items, trouble = ReadDirectory(t.Source, p)
			for i := 0; i < len(items) && !t.stopped; i++ {
				t.offer(items[i])
			}
			return trouble == nil && !t.stopped
		},
	})
	return unreadable(cmp.Or(trouble, err))
}

// gapOver stands for all that is beneath a pointer.
func gapOver(p index.Pointer, after index.Place) Item {
	return Item{Pointer: index.Pointer{End: p.End}, Cause: wire.CauseTrimmed, First: after.Index, FirstOffset: after.Offset, Was: p.At}
}

// forward implements index.Walk.Forward.
func (t *traversal) forward(p index.Pointer, after index.Place) (block index.Pointer, more bool, err error) {
	switch isFreed := p.At < t.Floor || p.End.Offset <= t.Start; {
	case isFreed && p.LeadsToBlock():
		return block, t.offer(gapOver(p, after)), nil
	case p.At >= t.Moved && p.Length > 0: // See SkipsTrimmed.
		return p, true, nil
	case isFreed:
		return block, t.offer(ItemOf(p).Removed(wire.CauseTrimmed)), nil
	case p.Length == 0: // See index.Regathering.
		return block, t.offerFreed(gapOver(p, after)), nil
	}
	finder := &t.forwards
	finder.Base = t.Whole
	defer func() { t.Directories, finder.read = t.Directories+finder.read, 0 }()
	if p.LeadsToBlock() {
		if block, err = finder.Block(t.Source, p); errors.Is(err, ErrNotCollected) {
			err = &index.LostBlock{Stream: t.Stream, Block: p, After: after, Cause: err}
		}
		return block, err == nil, err
	}
	original := ItemOf(p)
	for at := original.First; at < p.End.Index && !t.stopped; {
		found, err := finder.At(t.Source, at)
		if err != nil {
			return block, false, err
		}
		part := original.Part(int(at-original.First), int(min(found.End.Index, p.End.Index)-at))
		part.At, part.Length, part.Digest, part.Excess = found.At, found.Length, found.Digest, found.Excess
		switch at = part.End.Index; {
		case !found.IsGap():
			t.offer(part)
		case found.Cause == wire.CauseLost:
			t.offer(part.Removed(wire.CauseLost))
		default:
			t.offerFreed(part)
		}
	}
	return block, !t.stopped, nil
}

// offerFreed takes a gap that a collection has left. What it has below the stream's start is offered apart, since a reader may pass
// an erasure and not a trim. If the gap has several batches, that part reaches as far as it might have.
func (t *traversal) offerFreed(gap Item) (more bool) {
	if gap.FirstOffset < t.Start && t.Start < gap.End.Offset {
		trimmed := gap.Removed(wire.CauseTrimmed)
		untrimmed := min(wire.Index(wire.Distance(t.Start, gap.End.Offset)), gap.End.Index-gap.First-1)
		trimmed.End.Index, trimmed.End.Offset = gap.End.Index-untrimmed, t.Start
		if !t.offer(trimmed) {
			return false
		}
		gap.First, gap.FirstOffset = trimmed.End.Index, t.Start
	}
	return t.offer(gap.Removed(t.whyFreed(gap.End)))
}

// whyFreed is the cause of a gap that a collection has left above the stream's start. Only a base that is now lost could tell
// the erased records beneath it from the superseded ones.
func (v *View) whyFreed(end index.Place) wire.Cause {
	if end.Offset <= v.FormerEnd {
		return wire.CauseSuperseded
	}
	return wire.CauseErased
}

// Finder looks items up in a base. It keeps one directory, so it is quick if they are asked for in order.
type Finder struct {
	Base  index.Tree
	items []Item
	read  int
}

// At finds the batch or the gap that has an index.
func (f *Finder) At(source index.Source, at wire.Index) (Item, error) {
	if len(f.items) == 0 || at < f.items[0].First || at >= f.items[len(f.items)-1].End.Index {
		items, err := f.load(source, func(end index.Place) bool { return end.Index > at })
		if f.items = items; err != nil {
			return Item{}, err
		}
	}
	i := sort.Search(len(f.items), func(i int) bool { return f.items[i].End.Index > at })
	if i == len(f.items) || f.items[i].First > at {
		return Item{}, fmt.Errorf("the packs say nothing of index %d", at)
	}
	return f.items[i], nil
}

// Block finds the copy of a block of a stream's index.
func (f *Finder) Block(source index.Source, old index.Pointer) (index.Pointer, error) {
	items, err := f.load(source, func(end index.Place) bool { return end.Offset >= wire.Offset(old.At) })
	for _, item := range items {
		if item.IsBlock() && item.Was == old.At {
			old.At = item.At
			return old, nil
		}
	}
	return index.Pointer{}, cmp.Or(err, ErrNotCollected)
}

func (f *Finder) load(source index.Source, wanted func(index.Place) bool) (items []Item, trouble error) {
	f.read++
	err := f.Base.Walk(index.Walk{Source: source, Wanted: wanted, Visit: func(p index.Pointer) bool {
		items, trouble = ReadDirectory(source, p)
		return false
	}})
	return items, unreadable(cmp.Or(trouble, err))
}

// unreadable keeps the loss of a block of a base's tree from being taken for one that an index.Rebuild could make good.
func unreadable(err error) error {
	if lost, isLost := err.(*index.LostBlock); isLost {
		return lost.Cause
	}
	return err
}
