package packs

import (
	"cmp"

	"tideline/internal/core/storage/index"
	"tideline/internal/core/wire"
)

// Relisting finds all that is left of a base, some of which may have been given up. A lost block of its tree hides sound packs, so
// it reads the log for those. Its result has no blocks, and for each run of lost packs, pointers into what was given up.
type Relisting struct {
	base    Base
	floor   wire.Position
	givenUp wire.Spans
	found   index.Tree
	lost    *index.Pointer // The block whose packs are being looked for.
	at      wire.Position  // A frame's start, which no pack that is yet to be found lies before.
}

// NewRelisting returns nil if none of the base was given up. The log has been deleted up to the floor.
func NewRelisting(base Base, givenUp wire.Spans, floor wire.Position) *Relisting {
	if _, may := base.MayBeLost(givenUp); !may {
		return nil
	}
	return &Relisting{base: base, floor: floor, givenUp: givenUp, at: max(base.Oldest, floor)}
}

// Result takes the place of the base's tree, once it is done.
func (r *Relisting) Result() (tree index.Tree, done bool) { return r.found, !r.lacks(r.base.Tree.End) }

func (r *Relisting) lacks(end index.Place) bool {
	return end.Index > r.found.End.Index || end.Offset > r.found.End.Offset
}

func (r *Relisting) take(p index.Pointer) {
	r.found.AddPointer(p)
	r.at = max(r.at, p.At.Segment().Start())
}

// Step reads a little more. One that fails can be repeated.
func (r *Relisting) Step(log index.Log) error {
	const stepPacks = 64 * Fanout
	if r.lost != nil {
		return r.search(log)
	}
	err := r.base.Tree.Walk(index.Walk{
		Source: log, Wanted: r.lacks, MovedBefore: r.floor,
		Forward: func(p index.Pointer, _ index.Place) (index.Pointer, bool, error) {
			r.take(p)
			return index.Pointer{}, true, nil
		},
		Visit: func(p index.Pointer) bool {
			r.take(p)
			return r.found.Loose()%stepPacks != 0
		},
	})
	if lost, isBlock := err.(*index.LostBlock); isBlock && r.isGivenUp(lost.Block.At) {
		r.lost, err = &lost.Block, nil
	}
	return err
}

func (r *Relisting) isGivenUp(at wire.Position) bool { return r.givenUp.Overlaps(at, at+1) }

func (r *Relisting) search(log index.Log) error {
	if r.at = r.givenUp.Skip(r.at); r.at >= r.lost.At {
		if r.lacks(r.lost.End) {
			r.lose(r.lost.End)
		}
		r.lost = nil
		return nil
	}
	frames, err := log.Frames(r.at)
	if err == nil && frames[0].Start() != r.at {
		return index.ErrLost // But not given up, so it may yet be mended.
	}
	for i := 0; err == nil && i < len(frames) && !r.isGivenUp(r.at); i++ {
		malformed := frames[i].Commands(func(command wire.Command) {
			if pack, isPack := command.(*wire.Pack); isPack && cmp.Or(pack.Extends, pack.Pass) == r.base.Root && pack.DirectoryBytes > 0 {
				err = cmp.Or(err, r.consider(pack, pointerTo(pack, frames[i])))
			}
		})
		if err = cmp.Or(err, malformed); err == nil {
			r.at = frames[i].End()
		}
	}
	return err
}

func (r *Relisting) consider(pack *wire.Pack, p index.Pointer) error {
	items, err := Items(pack)
	if err != nil || !r.lacks(p.End) {
		return err
	}
	switch first, reached := items[0], r.found.End; {
	case pack.Extends != 0 && (first.FirstOffset < reached.Offset || p.End.Offset > r.lost.End.Offset):
		return nil // It overlaps another, since one of the two passes was abandoned.
	case pack.Stream != "" && first.FirstOffset > reached.Offset:
		r.lose(index.Place{Index: max(first.First, reached.Index+1), Offset: first.FirstOffset, Time: first.End.Time})
	case pack.Stream == "" && first.First > reached.Index: // See directory.end.
		r.lose(index.Place{Index: first.First, Offset: max(wire.Offset(first.Was), reached.Offset+1) - 1, Time: first.End.Time})
	}
	r.take(p)
	return nil
}

func (r *Relisting) lose(end index.Place) {
	r.found.AddPointer(index.Pointer{End: end, At: r.lost.At, Count: 1})
}
