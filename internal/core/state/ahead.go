package state

import (
	"tideline/internal/core/base/prefetch"
	"tideline/internal/core/base/slotindex"
	"tideline/internal/core/state/table"
)

// ahead is how far a planner has taken a number that each row of a table has, such as a stream's next offset. The number
// only grows, so the greater of the planned and the applied one is the truth, and nothing need be undone when a plan is
// applied. It goes by the rows' slots, which costs an append one search of a map in place of five.
type ahead[T any, N ~uint64] struct {
	lookUp func(table.Key) (slot int, row T, exists bool)
	bySlot cells[N]

	// These are for names that the table lacks, until it gives them a row.
	older       *table.Table[stream] // Nil if there is no older generation.
	byOlderSlot cells[N]
	newcomers   slotindex.Map[N]
}

// cells has a number for each slot. It is in pieces, each made when it is first needed, so that it never grows by a large copy.
type cells[N ~uint64] []*[cellsPerPiece]N

const cellsPerPiece = 512

// peek is nil if nothing has been planned for a slot or its neighbours.
func (c cells[N]) peek(slot int) *N {
	if piece := slot / cellsPerPiece; piece < len(c) && c[piece] != nil {
		return &c[piece][slot%cellsPerPiece]
	}
	return nil
}

// at is for the caller to read and to raise.
func (c *cells[N]) at(slot int) *N {
	if planned := c.peek(slot); planned != nil {
		return planned
	}
	for len(*c) <= slot/cellsPerPiece {
		*c = append(*c, nil)
	}
	(*c)[slot/cellsPerPiece] = new([cellsPerPiece]N)
	return c.peek(slot)
}

// prefetch passes over negative slots.
func (c cells[N]) prefetch(slots []int) {
	for _, slot := range slots {
		if slot >= 0 {
			prefetch.Line(c.peek(slot))
		}
	}
}

// spot is a name's place in an ahead, until the table next changes.
type spot[T any, N ~uint64] struct {
	table.Key
	slot    int
	exists  bool // It has a row,
	row     T    // of which this is the head.
	planned N    // 0 if nothing is.
}

// follow begins afresh, and has the table tell it of each new row. A table has one follower, which is its latest planner's.
func (a *ahead[T, N]) follow(added *func(table.Key, int), lookUp func(table.Key) (slot int, row T, exists bool)) {
	*a = ahead[T, N]{lookUp: lookUp}
	*added = a.arrive
}

func (a *ahead[T, N]) find(name string) spot[T, N] {
	found := spot[T, N]{Key: table.KeyOf(name)}
	var planned *N
	if found.slot, found.row, found.exists = a.lookUp(found.Key); found.exists {
		planned = a.bySlot.peek(found.slot)
	} else if planned = a.inOlder(found.Key); planned == nil {
		planned = a.newcomers.Get(found.Hash, name)
	}
	if planned != nil {
		found.planned = *planned
	}
	return found
}

func (a *ahead[T, N]) inOlder(k table.Key) *N {
	if a.older != nil {
		if slot, _, found := a.older.FindSlot(k); found {
			return a.byOlderSlot.at(slot)
		}
	}
	return nil
}

func (a *ahead[T, N]) set(at spot[T, N], planned N) {
	if at.exists {
		*a.bySlot.at(at.slot) = planned
	} else if cell := a.inOlder(at.Key); cell != nil {
		*cell = planned
	} else {
		a.newcomers.Put(at.Hash, at.Name, planned)
	}
}

// arrive moves what is planned for a name to the row that it has just been given.
func (a *ahead[T, N]) arrive(k table.Key, slot int) {
	if planned, found := a.newcomers.Remove(k.Hash, k.Name); found {
		*a.bySlot.at(slot) = planned
	} else if planned := a.inOlder(k); planned != nil {
		*a.bySlot.at(slot) = *planned
	}
}

// forget must be called before a row is removed, since another will take its slot.
func (a *ahead[T, N]) forget(name string) {
	at := a.find(name)
	a.set(at, 0)
	a.newcomers.Remove(at.Hash, name)
}
