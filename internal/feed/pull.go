package feed

import (
	"cmp"
	"errors"
	"slices"

	"tideline/internal/index"
	"tideline/internal/wire"
)

var errGone = errors.New("the read starts at entries that the retention rule has deleted")

// deliveryFraming is about what a delivery takes besides its batch and the name of its stream.
const deliveryFraming = 16

// cursor is where a read stands. After its first message the origin is always FromIndex.
type cursor struct {
	streams []string // The empty name alone means the whole log.
	origin  wire.Origin
	from    uint64
	until   wire.Index
}

// pull is the making of one message. It holds only snapshots, so any thread can run it.
type pull struct {
	cursor
	trees  []index.Tree
	end    wire.Index
	floor  wire.Position
	budget int
}

// found is a pointer, and which of the read's streams it belongs to.
type found struct {
	index.Pointer
	stream int
}

func (p *pull) run(source index.Source) (wire.Entries, error) {
	from, err := p.locate(source)
	if err != nil {
		return wire.Entries{}, err
	}
	matches, next, err := p.gather(source, from)
	if err != nil {
		return wire.Entries{}, err
	}
	data, err := p.assemble(source, matches, from, next)
	return wire.Entries{From: from, Next: next, Until: p.until, Data: data}, err
}

// locate turns the cursor's origin into an index.
func (p *pull) locate(source index.Source) (wire.Index, error) {
	if p.origin == wire.FromIndex {
		return wire.Index(p.from), nil
	}
	start, startPointer, deleted := p.end, index.Pointer{}, false
	walk := index.Walk{
		Source: source, Floor: p.floor, Wanted: func(index.Place) bool { return true },
		Gone: func() error {
			deleted = true
			return nil
		},
		Visit: func(first index.Pointer) bool {
			start, startPointer = min(start, first.First()), first
			return false
		},
	}
	switch p.origin {
	case wire.FromTime:
		walk.Wanted = func(end index.Place) bool { return end.Time >= int64(p.from) }
	case wire.FromOffset:
		walk.Gone, walk.Wanted = refuseGone, func(end index.Place) bool { return end.Offset > wire.Offset(p.from) }
		walk.Visit = func(first index.Pointer) bool {
			start = first.End.Index - wire.Index(first.End.Offset-wire.Offset(p.from))
			return false
		}
	}
	for i := range p.trees {
		if err := p.trees[i].Walk(walk); err != nil {
			return 0, err
		}
	}
	if p.origin == wire.FromTime && p.streams[0] == "" && start < p.end && !deleted {
		return p.locateInFrame(source, startPointer)
	}
	return start, nil
}

// locateInFrame finishes a search by time in the whole log, whose index leads only as far as a frame.
func (p *pull) locateInFrame(source index.Source, frame index.Pointer) (wire.Index, error) {
	pieces, err := source.Fetch([]index.Pointer{frame}, index.IsFrame)
	if err != nil {
		return 0, err
	}
	start := frame.End.Index
	err = wire.Frame(pieces[0]).Batches(func(delivery wire.Delivery) {
		if delivery.Batch.MaxTime() >= int64(p.from) {
			start = min(start, delivery.Index)
		}
	})
	return start, err
}

func refuseGone() error { return errGone }

// gather finds about a budget's worth of pointers from an index on, in the log's order, and the index up to which
// they are complete.
func (p *pull) gather(source index.Source, from wire.Index) (matches []found, next wire.Index, err error) {
	next = min(p.until, p.end)
	if from >= next {
		return nil, from, nil
	}
	for i := range p.trees {
		size := 0
		err := p.trees[i].Walk(index.Walk{
			Source: source, Floor: p.floor, Gone: refuseGone,
			Wanted: func(end index.Place) bool { return end.Index > from },
			Visit: func(pointer index.Pointer) bool {
				if pointer.First() >= next {
					return false
				}
				matches = append(matches, found{pointer, i})
				if size += p.cost(matches[len(matches)-1]); size >= p.budget {
					next = min(next, pointer.End.Index)
				}
				return size < p.budget
			},
		})
		if err != nil {
			return nil, 0, err
		}
	}
	if len(p.trees) > 1 {
		slices.SortFunc(matches, func(a, b found) int { return cmp.Compare(a.End.Index, b.End.Index) })
	}
	size := 0
	for i, match := range matches {
		if match.First() >= next || size >= p.budget {
			return matches[:i], min(next, match.First()), nil
		}
		size += p.cost(match)
	}
	return matches, next, nil
}

func (p *pull) cost(match found) int {
	return int(match.Length) + len(p.streams[match.stream]) + deliveryFraming
}

// assemble fetches what the pointers lead to and encodes it. It copies, so that a message waiting on a slow socket
// does not keep whole frames in memory.
func (p *pull) assemble(source index.Source, matches []found, from, next wire.Index) ([]byte, error) {
	if len(matches) == 0 {
		return nil, nil
	}
	wholeLog, check := p.streams[0] == "", index.Check(index.IsBatch)
	if wholeLog {
		check = index.IsFrame
	}
	pointers, size := make([]index.Pointer, len(matches)), 0
	for i, match := range matches {
		pointers[i], size = match.Pointer, size+p.cost(match)
	}
	pieces, err := source.Fetch(pointers, check)
	if err != nil {
		return nil, err
	}
	data := make([]byte, 0, size)
	add := func(delivery wire.Delivery) {
		if delivery.Index < next && delivery.Index+wire.Index(delivery.Batch.Count()) > from {
			data = delivery.AppendTo(data)
		}
	}
	for i, piece := range pieces {
		if !wholeLog {
			add(wire.Delivery{Stream: p.streams[matches[i].stream], Index: matches[i].First(), Batch: piece})
		} else if err := wire.Frame(piece).Batches(add); err != nil {
			return nil, err
		}
	}
	return data, nil
}
