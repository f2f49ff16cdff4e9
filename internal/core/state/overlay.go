package state

// overlay is the rows of one table as a planner has changed them. The state counts the changes to that table which it has
// applied, and the overlay numbers its own to match. So it can tell by itself what it may forget, and a write that changes
// no such row costs it nothing.
type overlay[T any] struct {
	applied *uint64 // The state's count.
	planned uint64
	rows    map[string]plannedRow[T]
	names   []string // Of the changes that may not be applied, oldest first.
}

type plannedRow[T any] struct {
	value  T
	change uint64
}

func newOverlay[T any](applied *uint64) overlay[T] {
	return overlay[T]{applied: applied, planned: *applied, rows: make(map[string]plannedRow[T])}
}

// get returns a row if it has a change that is yet to be applied.
func (o *overlay[T]) get(name string) (value T, isPlanned bool) {
	for ; o.planned-uint64(len(o.names)) < *o.applied; o.names = o.names[1:] {
		if o.rows[o.names[0]].change <= *o.applied {
			delete(o.rows, o.names[0])
		}
	}
	row, isPlanned := o.rows[name]
	return row.value, isPlanned
}

// put plans one change. The state must count exactly one when it applies that.
func (o *overlay[T]) put(name string, value T) {
	o.planned++
	o.rows[name] = plannedRow[T]{value, o.planned}
	o.names = append(o.names, name)
}
