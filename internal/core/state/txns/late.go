package txns

import (
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// lateness spares a producer most of the refusals that keep one transaction's late requests out of the next. It is not stored: without it there are only more.
type lateness struct {
	offsetsSteps wire.OffsetsSteps
	aborts       uint32 // A BeginTxnAt counts as one.
	door         wire.TxnDoor
	doorAt       int64 // In milliseconds since 1970.
}

// spell numbers the time since the last abort. It is never 0, and has 31 bits.
func (l *lateness) spell() uint32 { return l.aborts%(1<<31-1) + 1 }

// hasPassedAbort reports whether a stream has had a batch since the last abort. If its producer never renumbers, only a still
// later batch can have its next number.
func (t *Row) hasPassedAbort(stream string) bool { return t.stream(stream).stagedIn == t.spell() }

// mayBeLate reports whether a batch may have been sent for an earlier transaction, and was given up there.
func (t *Row) mayBeLate(asked *wire.TxnRef, stream string) bool {
	if t.isGuarded {
		return t.MayBeEarlier(asked)
	}
	return t.MayBeAbandoned(asked) && !(asked.NeverRenumbers && t.hasPassedAbort(stream))
}

// extensionAt gives the action that logs an extension from a door, and a stream that other doors would refuse, or "".
func (t *Row) extensionAt(mayIgnoreFailures bool, streams []string) (action wire.TxnAction, doubted string) {
	switch guards := mayIgnoreFailures && !t.IsOpen() && t.EndedBy == t.Producer; {
	case guards && len(streams) == 0:
		return wire.BeginTxnAt, ""
	case guards:
		return wire.BeginTxnAt, streams[0]
	case !t.isGuarded && t.Abandoned == 0:
		return wire.ExtendTxn, ""
	}
	if at := slices.IndexFunc(streams, func(stream string) bool { return !t.hasPassedAbort(stream) }); at >= 0 {
		return wire.ExtendTxnAt, streams[at]
	}
	return wire.ExtendTxn, ""
}

// DoorAt is ViewAt, but the ID has a name only if its door still counts. Its streams are those that have yet to pass the abort,
// since whoever else asks about them is sent to that door too, and may not reach it.
func (t *Table) DoorAt(slot uint64, user string, now int64) (door wire.TxnDoor, view wire.TxnView, found bool) {
	if slot >= uint64(t.rows.Slots()) {
		return door, view, false
	}
	row := t.rows.At(int(slot))
	if row.Name == "" || row.Value.door.Node == 0 || (time.Duration(now-row.Value.doorAt)*time.Millisecond).Abs() >= wire.TxnDoorLife {
		return door, view, true
	}
	view, found = t.ViewAt(slot, user)
	view.Streams = slices.DeleteFunc(view.Streams, row.Value.hasPassedAbort)
	return row.Value.door, view, found
}
