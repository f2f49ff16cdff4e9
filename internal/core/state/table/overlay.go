package table

// Overlay is the rows of one table as a planner has changed them. The state counts the changes to that table which it has
// applied, and the overlay numbers its own to match. So it can tell by itself what it may forget, and a write that changes
// no such row costs it nothing.
type Overlay[T any] struct {
	applied *uint64 // The state's count.
	Planned uint64
	rows    map[string]plannedRow[T]
	Names   []string // Of the changes that may not be applied, oldest first.
}

type plannedRow[T any] struct {
	value  T
	change uint64
}

func NewOverlay[T any](applied *uint64) Overlay[T] {
	return Overlay[T]{applied: applied, Planned: *applied, rows: make(map[string]plannedRow[T])}
}

// Get returns a row if it has a change that is yet to be applied.
func (o *Overlay[T]) Get(name string) (value T, isPlanned bool) {
	for ; o.Planned-uint64(len(o.Names)) < *o.applied; o.Names = o.Names[1:] {
		if o.rows[o.Names[0]].change <= *o.applied {
			delete(o.rows, o.Names[0])
		}
	}
	row, isPlanned := o.rows[name]
	return row.value, isPlanned
}

// Put plans one change. The state must count exactly one when it applies that.
func (o *Overlay[T]) Put(name string, value T) {
	o.Planned++
	o.rows[name] = plannedRow[T]{value, o.Planned}
	o.Names = append(o.Names, name)
}
