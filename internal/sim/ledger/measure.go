package ledger

import (
	"tideline/internal/core/wire"
	"tideline/internal/sim/place"
)

// Count is how many entries are committed.
func (l *Ledger) Count() wire.Index {
	if len(l.committed) == 0 {
		return 0
	}
	return l.committed[len(l.committed)-1].EndIndex()
}

// Proposed is how many entries are in the log of the leader that sealed a frame last, committed or not.
func (l *Ledger) Proposed() wire.Index {
	if len(l.sealed) == 0 {
		return 0
	}
	return l.sealed[len(l.sealed)-1].EndIndex()
}

// SlotHolding is the position itself, unless it lies in the void after a committed segment's last frame. It is then
// the start of that frame.
func (l *Ledger) SlotHolding(position wire.Position) wire.Position {
	if at := l.find(position); at < len(l.committed) && position >= l.committed[at].Address()+wire.Position(l.committed[at].length) {
		return l.committed[at].Start()
	}
	return position
}

// Missing counts the committed entries that are not synced on a disk.
func (l *Ledger) Missing(where place.Place) (entries int) {
	for _, frame := range l.committed {
		if !l.Copies.holds(where, frame) {
			entries += frame.Entries()
		}
	}
	return entries
}

// Conflicting counts the entries that are synced on a disk where others have been committed.
func (l *Ledger) Conflicting(where place.Place) (entries int) {
	for _, frame := range l.sealed {
		if !frame.committed && frame.Start() < l.End() && l.Copies.holds(where, frame) {
			entries += frame.Entries()
		}
	}
	return entries
}
