package state

// ahead is how far a planner has taken a number that each row of a table has, such as a stream's next offset. The number
// only grows, so the greater of the planned and the applied one is the truth, and nothing need be undone when a plan is
// applied. It goes by the rows' slots, which costs an append one search of a map in place of five.
type ahead[T any, N ~uint64] struct {
	rows      *table[T]
	bySlot    []N
	newcomers map[string]N // For names that had no row when they were planned.
}

// spot is a name's place in an ahead, until the table next changes.
type spot[T any, N ~uint64] struct {
	name    string
	slot    int
	row     *T // Nil if there is none yet.
	planned N  // 0 if nothing is.
}

func newAhead[T any, N ~uint64](rows *table[T]) ahead[T, N] {
	return ahead[T, N]{rows: rows, newcomers: make(map[string]N)}
}

func (a *ahead[T, N]) find(name string) spot[T, N] {
	found := spot[T, N]{name: name, planned: a.newcomers[name]}
	if slot, exists := a.rows.find(name); exists {
		found.slot, found.row = slot, &a.rows.at(slot).value
		if slot < len(a.bySlot) {
			found.planned = max(found.planned, a.bySlot[slot])
		}
	}
	return found
}

func (a *ahead[T, N]) set(at spot[T, N], planned N) {
	if at.row == nil {
		a.newcomers[at.name] = planned
		return
	}
	if short := at.slot + 1 - len(a.bySlot); short > 0 {
		a.bySlot = append(a.bySlot, make([]N, short)...)
	}
	a.bySlot[at.slot] = planned
}

// settle moves a newcomer to the row that it has just been given.
func (a *ahead[T, N]) settle(name string) {
	if _, isNew := a.newcomers[name]; isNew {
		at := a.find(name)
		delete(a.newcomers, name)
		a.set(at, at.planned)
	}
}

// forget must be called before a row is removed, since another will take its slot.
func (a *ahead[T, N]) forget(name string) {
	a.set(a.find(name), 0)
	delete(a.newcomers, name)
}
