package cleaner

import (
	"cmp"

	"tideline/internal/core/state/streams"
	"tideline/internal/core/storage/index"
	"tideline/internal/core/storage/packs"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// fate is all that says which of a stream's entries are live. The zero fate keeps everything.
type fate struct {
	removals
	base *packs.Base // Nil if it has none.
}

// fates is those of all streams.
type fates struct {
	special map[string]fate // Those with a base or an erasure.
	starts  streams.Starts
}

func newFates() *fates { return &fates{special: make(map[string]fate)} }

func (f *fates) of(stream string) fate {
	if found, isSpecial := f.special[stream]; isSpecial {
		return found
	}
	return fate{removals: removals{start: f.starts[stream]}}
}

// addErasures is also for a collection whose cut is too short to carry them out, since that may have to make the room for one that does.
func (f *fates) addErasures(erasures []wire.Erase) {
	byStream := packs.ByStream(erasures)
	for _, one := range erasures {
		fate := f.of(one.Stream)
		fate.start = max(fate.start, one.Start)
		fate.erased = byStream[one.Stream]
		f.special[one.Stream] = fate
	}
}

func (f *fate) compactedTo() wire.Offset {
	if f.base == nil {
		return 0
	}
	return f.base.Tree.End.Offset
}

// judgedTo is how far compaction may have taken entries. The base has all beyond that which are live.
func (f *fate) judgedTo() wire.Offset {
	if f.base == nil {
		return 0
	}
	return f.base.CleanOffset
}

// needsBlock reports whether any walk can come to a block of the stream's index that ends at an offset.
func (f *fate) needsBlock(end wire.Offset) bool { return end > max(f.start, f.compactedTo()) }

// collector is the job that makes the whole log's next base: first from the old one, and then from the segments up to the cut. A step that
// fails can be repeated.
//
// It judges each stream by one snapshot throughout. With a later one it could keep a value, and then drop that value's tombstone.
type collector struct {
	view   packs.View
	fates  *fates
	writer *packs.Writer
	cut    wire.Position
	// baseCut is that of the old base.
	baseCut wire.Position

	copied  index.Place   // Of the old base's last pack that has been read.
	at      wire.Position // The next frame to copy.
	ahead   []wire.Frame  // Those from there on that have been read.
	end     index.Place   // Of what has been written.
	finders map[string]*baseFinder

	// The old base's packs lie up to baseEnd, and the next from packAt on.
	packAt, baseEnd wire.Position

	passedBytes int64
	shown       headway // As of the last step. Only the replica's thread uses it.

	readAhead readAhead
	memo      memo
	standIns
}

func (c *collector) isInOldBase() bool { return c.copied != c.view.Base.End }

func (c *collector) prepare(cleaner *Cleaner) bool {
	if c.shown = c.headway(cleaner); c.isInOldBase() {
		return c.readAhead.reach(cleaner, max(c.packAt, c.view.Moved).Segment(), c.baseEnd.Segment(), index.Tree{}, &c.memo)
	}
	return c.readAhead.reach(cleaner, c.at.Segment(), c.cut.Segment()-1, c.view.Tree, &c.memo)
}

func (c *collector) step(reader *store.Reader) error {
	const mostHeldItems = 1 << 19
	if len(c.finders)*packs.ItemsPerPack > mostHeldItems || c.finders == nil {
		c.finders = make(map[string]*baseFinder)
	}
	switch c.memo.beginStep(reader, c.at); {
	case c.relisting != nil:
		return c.stepRelisting(reader, &c.view, stepPacks*c.writer.PackBytes)
	case c.isInOldBase():
		return c.copyPacks()
	case c.rebuild != nil:
		return c.stepRebuild(reader, stepPacks*c.writer.PackBytes)
	case c.at < c.cut:
		return c.copyFrames(reader)
	}
	c.writer.Flush(new(wire.Rebase))
	return nil
}

// skipExpired goes on from what is left. So a pass that is slower than the load still ends, at the latest when the rule reaches its cut.
func (c *collector) skipExpired(floor wire.Position) wire.Position {
	if floor > c.view.Moved {
		c.view.Moved, c.rebuild = floor, nil
	}
	if c.view.Floor = floor; floor >= c.baseCut { // The old base has nothing else, and its own packs may be gone.
		c.view.Base, c.view.Whole, c.copied, c.relisting = index.Tree{}, index.Tree{}, index.Place{}, nil
	}
	if floor > c.at {
		c.at, c.ahead = floor, nil
	}
	return c.view.Moved
}

// copyPacks goes on through the old base, as far as the end of a segment.
func (c *collector) copyPacks() (trouble error) {
	segment, left := c.packAt.Segment(), stepPacks
	err := c.view.Base.Walk(index.Walk{
		Source: &c.memo, Wanted: func(end index.Place) bool { return end.Index > c.copied.Index || end.Offset > c.copied.Offset },
		Visit: func(pack index.Pointer) bool {
			if c.packAt = pack.At; pack.At.Segment() != segment || left == 0 {
				return false
			}
			if left, trouble = left-1, c.copyPack(pack); trouble == nil {
				c.copied = pack.End
			}
			return trouble == nil
		},
	})
	return cmp.Or(trouble, err)
}

func (c *collector) copyPack(pack index.Pointer) error {
	items, err := c.itemsOf(pack)
	if err != nil {
		return err
	}
	for i, item := range items {
		c.passedBytes += int64(item.Length)
		if fate := c.fates.of(item.Stream); item.Was < c.view.Floor {
			items[i] = item.Removed(wire.CauseDeleted)
		} else if !item.IsGap() && !item.IsBlock() && fate.causeOf(item.FirstOffset, item.End.Offset) != wire.Live {
			items[i] = item.Removed(wire.CauseTrimmed)
		}
	}
	pieces, err := fetch(&c.memo, items)
	var losses packs.LossReader
	for i := 0; err == nil && i < len(pieces); i++ {
		pieces[i].losses, err = losses.In(pieces[i].Item)
	}
	if err != nil {
		return err
	}
	return c.write(&c.memo, pieces)
}

func (c *collector) copyFrames(reader *store.Reader) error {
	var err error
	if len(c.ahead) == 0 {
		c.at = reader.GivenUp.Skip(c.at)
		if c.ahead = c.memo.heldFrom(c.at); len(c.ahead) == 0 {
			c.ahead, err = readFrames(reader, c.at, stepPacks*c.writer.PackBytes)
		}
		if err != nil {
			return err
		}
	}
	frames := c.ahead
	if frames[0].Start() != c.at || c.at >= c.cut {
		c.at, c.ahead = min(c.at, c.cut-1), nil // So that the pass does not end here.
		return index.ErrLost
	}
	times, err := c.walkTo(reader, frames)
	for i := 0; err == nil && i < len(frames) && len(c.writer.Ready) < stepPacks; i++ {
		latest := c.end.Time
		if frames[i].Entries() > 0 {
			latest, times = max(latest, times[0]), times[1:]
		}
		var pieces []piece
		if pieces, err = piecesOf(frames[i], c.end.Time, latest); err == nil {
			err = c.write(&c.memo, pieces)
		}
		if err == nil {
			c.at, c.ahead, c.passedBytes = frames[i].End(), frames[i+1:], c.passedBytes+int64(frames[i].SlotBytes())
		}
	}
	return err
}

// piecesOf lists a frame's batches, and its blocks of streams' indexes. The whole log's latest time rises between two bounds in it.
func piecesOf(frame wire.Frame, time, latest int64) (pieces []piece, err error) {
	next := frame.FirstIndex()
	malformed := frame.Commands(func(command wire.Command) {
		switch command := command.(type) {
		case *wire.IndexBlock:
			end, trouble := index.BlockEnd(command.Data)
			if err = cmp.Or(err, trouble); command.Stream != "" {
				item := packs.ItemOf(index.Pointer{End: index.Place{Index: next, Offset: end.Offset, Time: time}})
				item.Stream, item.Was = command.Stream, frame.Address()+wire.Position(command.At)
				pieces = append(pieces, piece{Item: item, data: command.Data})
			}
		case *wire.Append:
			for _, part := range command.Batches {
				count, own := part.Batch.Count(), part.Batch.MaxTime()
				if own > latest { // The index did not believe it: see wire.FromTime.
					own = min(frame.Time(), latest)
				}
				if next, time = next+wire.Index(count), max(time, own); next == frame.EndIndex() {
					time = latest
				}
				end := index.Place{Index: next, Offset: part.Batch.Offset() + wire.Offset(count), Time: time}
				item := packs.ItemOf(index.Pointer{End: end, At: frame.Address() + wire.Position(part.At), Count: uint32(count)})
				item.Stream = part.Stream
				pieces = append(pieces, piece{Item: item, data: part.Batch})
			}
		}
	})
	return pieces, cmp.Or(err, malformed)
}

// write copies what is live of some pieces: of all of them, or if it fails, of none.
func (c *collector) write(source index.Source, pieces []piece) (err error) {
	var kept []piece
	for _, one := range pieces {
		switch fate := c.fates.of(one.Stream); {
		case one.IsBlock() && !fate.needsBlock(one.End.Offset):
		case one.IsGap() || one.IsBlock() || !fate.touch(one.Item) && one.FirstOffset >= fate.judgedTo():
			kept = append(kept, one)
		case fate.causeOf(one.FirstOffset, one.End.Offset) != wire.Live:
			kept = append(kept, piece{Item: one.Removed(wire.CauseTrimmed)})
		default:
			if kept, err = c.sift(source, kept, one, &fate); err != nil {
				return err
			}
		}
	}
	for _, one := range kept {
		c.add(one)
	}
	return nil
}

// baseFinder has read the directories of a stream's base ahead, up to an index.
type baseFinder struct {
	packs.Finder
	scoutedTo wire.Index
}

// sift appends what is left of a batch. Beneath its stream's base, that is what the base has.
func (c *collector) sift(source index.Source, kept []piece, batch piece, fate *fate) ([]piece, error) {
	finder := c.finders[batch.Stream]
	if finder == nil && fate.base != nil {
		finder = &baseFinder{Finder: packs.Finder{Base: fate.base.Tree}}
		c.finders[batch.Stream] = finder
	}
	if batch.FirstOffset < fate.judgedTo() && batch.First >= finder.scoutedTo && fate.base.Oldest.Segment() < c.memo.First {
		finder.scoutedTo = c.memo.scout(&packs.View{Base: fate.base.Tree}, batch.First, fate.base.CleanIndex, 0)
	}
	var inBase packs.Item
	var trouble error
	kept, err := cut(kept, batch, func(offset wire.Offset, _ *wire.RawRecord) wire.Cause {
		if fate.causeAt(offset) != wire.Live {
			return wire.CauseTrimmed
		}
		if offset >= fate.judgedTo() {
			return wire.Live
		}
		if offset >= inBase.End.Offset && trouble == nil {
			inBase, trouble = finder.At(source, batch.First+wire.Index(offset-batch.FirstOffset))
		}
		if inBase.Cause == wire.CauseLost { // This is its last copy.
			return wire.Live
		}
		if inBase.Cause == wire.CauseSuperseded {
			return wire.CauseSuperseded
		}
		return min(inBase.Cause, wire.CauseTrimmed)
	})
	return kept, cmp.Or(trouble, err)
}

func (c *collector) add(one piece) {
	if one.Cause != wire.CauseTrimmed && one.Cause != wire.CauseSuperseded {
		one.losses = nil // Any other gap concerns every read.
	} else if one.Stream != "" {
		one.losses, one.Cause = []packs.Loss{one.AsLoss()}, wire.CauseTrimmed
	}
	if c.end = one.End; one.IsGap() {
		one.FirstOffset, one.End.Offset = 0, 0 // It may stand for many streams.
	}
	c.writer.Add(one.Item, one.data, one.losses...)
}
