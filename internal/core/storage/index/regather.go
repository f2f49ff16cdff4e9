package index

import (
	"slices"

	"tideline/internal/core/wire"
)

// Regathering makes a StandIn from what a collection kept, which it is shown in the log's order. Its pointers have the positions where
// things first lay. One with no length stands for removed entries.
//
// A collection does not always keep whose entries it dropped. So where the stream's offsets leap, those entries count as lost if any part of
// the log between was, and else as removed.
type Regathering struct {
	lost    *LostBlock
	pieces  StandIn
	reached Place
	gap     piece // What the log lacks since then.
	gapFrom wire.Index
}

// NewRegathering begins at the place before a lost block's first entry.
func NewRegathering(lost LostBlock) *Regathering {
	return &Regathering{lost: &lost, reached: lost.After}
}

// AddGap takes entries of any streams that are gone. The last lay at a position.
func (r *Regathering) AddGap(from, to wire.Index, at wire.Position, isLost bool) {
	if r.gap.End.Index == 0 {
		r.gap.At, r.gapFrom = at, from // Deleted entries come first, and no read may pass them.
	}
	if r.gap.End.Index = to; isLost || r.gap.hole != nil {
		r.gap.hole = &Hole{From: max(r.gapFrom, r.reached.Index), To: to, Block: r.lost}
	}
}

// AddBatch takes one of the stream's.
func (r *Regathering) AddBatch(p Pointer) {
	r.leapTo(p.start())
	r.pieces, r.reached, r.gap = append(r.pieces, piece{Pointer: p}), p.End, piece{}
}

// AddRemoved takes some of the stream's entries that are known to lie in the last gap, which ended at a position.
func (r *Regathering) AddRemoved(start, end Place, at wire.Position) {
	if start.Offset < r.reached.Offset || end.Offset > r.lost.Block.End.Offset {
		return // They are not all beneath the lost block.
	}
	gapEnd := r.gap.End.Index
	r.leapTo(start)
	r.pieces, r.reached, r.gap = append(r.pieces, piece{Pointer: Pointer{End: end, At: at}}), end, piece{}
	r.AddGap(end.Index, gapEnd, at, false)
}

func (p Pointer) start() Place {
	return Place{p.First(), p.End.Offset - wire.Offset(p.Count), p.End.Time}
}

func (r *Regathering) leapTo(place Place) {
	if place.Offset > r.reached.Offset && !wire.Adjoins(r.reached.Offset, place.Offset) {
		leap := r.gap.endingBy(place)
		r.pieces, r.reached = append(r.pieces, leap), leap.End
	}
}

func (p piece) endingBy(place Place) piece {
	p.End = Place{min(p.End.Index, place.Index), place.Offset, place.Time}
	return p
}

// AddBlock takes one of the stream's. It replaces the pieces beneath it, so that a stand-in stays small however much it covers.
func (r *Regathering) AddBlock(data []byte, at wire.Position) error {
	var read block
	if err := wire.Unmarshal(data, &read); err != nil {
		return err
	}
	own := piece{Pointer: Pointer{End: read.pointers[len(read.pointers)-1].End, At: at, Length: uint32(len(data)), Digest: wire.Checksum(data)}}
	if own.End.Offset <= r.lost.After.Offset {
		return nil
	}
	r.leapTo(own.End)
	upTo := func(offset wire.Offset) (count int) {
		for count = len(r.pieces); count > 0 && r.pieces[count-1].End.Offset > offset; count-- {
		}
		return count
	}
	start, to := read.pointers[0].start(), upTo(own.End.Offset)
	from, before := upTo(start.Offset), r.lost.After
	if from > 0 {
		before = r.pieces[from-1].End
	}
	switch {
	case len(read.children) > 0:
		// If the first of those is gone too, it is not known where this one begins.
		if from = slices.Index(r.pieces, piece{Pointer: read.children[0]}); from >= 0 {
			r.pieces = slices.Replace(r.pieces, from, to, own)
		}
	case before.Offset < start.Offset && !wire.Adjoins(before.Offset, start.Offset):
		r.pieces = slices.Replace(r.pieces, from, to, r.pieces[from].endingBy(start), own)
	default:
		r.pieces = slices.Replace(r.pieces, from, to, own)
	}
	return nil
}

// Finish follows the last of the lost block's entries.
func (r *Regathering) Finish() StandIn {
	r.leapTo(r.lost.Block.End)
	r.pieces.orderTimes(r.lost)
	return r.pieces
}
