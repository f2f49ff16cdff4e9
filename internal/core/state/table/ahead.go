package table

import (
	"tideline/internal/core/base/prefetch"
	"tideline/internal/core/base/slotindex"
)

// Ahead is how far a planner has taken a number that each row of a table has, such as a stream's next offset. The number
// only grows, so the greater of the planned and the applied one is the truth, and nothing need be undone when a plan is
// applied. It goes by the rows' slots, which costs an append one search of a map in place of five.
type Ahead[T any, N ~uint64] struct {
	lookUp func(Key) (slot int, row T, exists bool)
	BySlot cells[N]

	// These are for names that the table lacks, until it gives them a row.
	Older       slotFinder // Nil if there is no older generation.
	ByOlderSlot cells[N]
	Newcomers   slotindex.Map[N]
}

// slotFinder is a table of any kind of row.
type slotFinder interface {
	FindSlot(Key) (slot int, value []byte, found bool)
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

// At is for the caller to read and to raise.
func (c *cells[N]) At(slot int) *N {
	if planned := c.peek(slot); planned != nil {
		return planned
	}
	for len(*c) <= slot/cellsPerPiece {
		*c = append(*c, nil)
	}
	(*c)[slot/cellsPerPiece] = new([cellsPerPiece]N)
	return c.peek(slot)
}

// Prefetch passes over negative slots.
func (c cells[N]) Prefetch(slots []int) {
	for _, slot := range slots {
		if slot >= 0 {
			prefetch.Line(c.peek(slot))
		}
	}
}

// Spot is a name's place in an ahead, until the table next changes.
type Spot[T any, N ~uint64] struct {
	Key
	slot    int
	Exists  bool // It has a row,
	Row     T    // of which this is the head.
	Planned N    // 0 if nothing is.
}

// Follow begins afresh, and has the table tell it of each new row. A table has one follower, which is its latest planner's.
func (a *Ahead[T, N]) Follow(added *func(Key, int), lookUp func(Key) (slot int, row T, exists bool)) {
	*a = Ahead[T, N]{lookUp: lookUp}
	*added = a.arrive
}

func (a *Ahead[T, N]) Find(name string) Spot[T, N] {
	found := Spot[T, N]{Key: KeyOf(name)}
	var planned *N
	if found.slot, found.Row, found.Exists = a.lookUp(found.Key); found.Exists {
		planned = a.BySlot.peek(found.slot)
	} else if planned = a.inOlder(found.Key); planned == nil {
		planned = a.Newcomers.Get(found.Hash, name)
	}
	if planned != nil {
		found.Planned = *planned
	}
	return found
}

func (a *Ahead[T, N]) inOlder(k Key) *N {
	if a.Older != nil {
		if slot, _, found := a.Older.FindSlot(k); found {
			return a.ByOlderSlot.At(slot)
		}
	}
	return nil
}

func (a *Ahead[T, N]) Set(at Spot[T, N], planned N) {
	if at.Exists {
		*a.BySlot.At(at.slot) = planned
	} else if cell := a.inOlder(at.Key); cell != nil {
		*cell = planned
	} else {
		a.Newcomers.Put(at.Hash, at.Name, planned)
	}
}

// arrive moves what is planned for a name to the row that it has just been given.
func (a *Ahead[T, N]) arrive(k Key, slot int) {
	if planned, found := a.Newcomers.Remove(k.Hash, k.Name); found {
		*a.BySlot.At(slot) = planned
	} else if planned := a.inOlder(k); planned != nil {
		*a.BySlot.At(slot) = *planned
	}
}

// Forget must be called before a row is removed, since another will take its slot.
func (a *Ahead[T, N]) Forget(name string) {
	at := a.Find(name)
	a.Set(at, 0)
	a.Newcomers.Remove(at.Hash, name)
}
