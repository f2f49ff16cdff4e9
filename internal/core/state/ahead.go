package state

import "tideline/internal/core/base/prefetch"

// ahead is how far a planner has taken a number that each row of a table has, such as a stream's next offset. The number
// only grows, so the greater of the planned and the applied one is the truth, and nothing need be undone when a plan is
// applied. It goes by the rows' slots, which costs an append one search of a map in place of five.
type ahead[T any, N ~uint64] struct {
	lookUp    func(key) (slot int, row T, exists bool)
	bySlot    []*[shelfRows]N // In pieces, each made when it is first needed, so that it never grows by a large copy.
	newcomers map[string]*N   // For names that had no row when they were planned.
}

// spot is a name's place in an ahead, until the table next changes.
type spot[T any, N ~uint64] struct {
	name    string
	slot    int
	exists  bool // It has a row,
	row     T    // of which this is the head.
	planned N    // 0 if nothing is.
}

func newAhead[T any, N ~uint64](lookUp func(key) (slot int, row T, exists bool)) ahead[T, N] {
	return ahead[T, N]{lookUp: lookUp, newcomers: make(map[string]*N)}
}

func (a *ahead[T, N]) find(name string) spot[T, N] {
	found := spot[T, N]{name: name}
	if found.slot, found.row, found.exists = a.lookUp(keyOf(name)); found.exists {
		found.planned = *a.cell(name, found.slot)
	} else if planned := a.newcomers[name]; planned != nil {
		found.planned = *planned
	}
	return found
}

// cell is what is planned for a row that exists, for the caller to read and to raise.
func (a *ahead[T, N]) cell(name string, slot int) *N {
	planned := a.at(slot)
	if planned == nil {
		planned = a.makePiece(slot)
	}
	if len(a.newcomers) > 0 {
		if earlier := a.newcomers[name]; earlier != nil {
			*planned = max(*planned, *earlier)
		}
	}
	return planned
}

// newcomer is cell, for a name that has no row.
func (a *ahead[T, N]) newcomer(name string) *N {
	planned := a.newcomers[name]
	if planned == nil {
		planned = new(N)
		a.newcomers[name] = planned
	}
	return planned
}

func (a *ahead[T, N]) makePiece(slot int) *N {
	piece := slot / shelfRows
	for len(a.bySlot) <= piece {
		a.bySlot = append(a.bySlot, nil)
	}
	a.bySlot[piece] = new([shelfRows]N)
	return a.at(slot)
}

// at is nil if nothing has been planned for a slot or its neighbours.
func (a *ahead[T, N]) at(slot int) *N {
	if piece := slot / shelfRows; piece < len(a.bySlot) && a.bySlot[piece] != nil {
		return &a.bySlot[piece][slot%shelfRows]
	}
	return nil
}

// prefetch passes over negative slots.
func (a *ahead[T, N]) prefetch(slots []int) {
	for _, slot := range slots {
		if slot >= 0 {
			prefetch.Line(a.at(slot))
		}
	}
}

func (a *ahead[T, N]) set(at spot[T, N], planned N) {
	if at.exists {
		*a.at(at.slot) = planned
	} else {
		*a.newcomer(at.name) = planned
	}
}

// settle moves a newcomer to the row that it has just been given.
func (a *ahead[T, N]) settle(name string) {
	if _, isNew := a.newcomers[name]; isNew && a.find(name).exists { // To find it puts its number in the row's cell.
		delete(a.newcomers, name)
	}
}

// forget must be called before a row is removed, since another will take its slot.
func (a *ahead[T, N]) forget(name string) {
	a.set(a.find(name), 0)
	delete(a.newcomers, name)
}
