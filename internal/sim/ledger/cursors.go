package ledger

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"

	"tideline/internal/core/state"
	"tideline/internal/core/wire"
	"tideline/internal/sim/failure"
)

// cursors is every value that each cursor has had in the committed log.
type cursors struct {
	histories      map[string][]cursorVersion
	lastGeneration wire.Generation
}

type cursorVersion struct {
	wire.Cursor
	since wire.Position // The end of the frame that gave it this value.
}

// CursorHistory lists a cursor's values, oldest first. It begins with the cursor's absence.
func (l *Ledger) CursorHistory(name string) []wire.Cursor {
	history := []wire.Cursor{{Name: name}}
	for _, version := range l.cursors.histories[name] {
		history = append(history, version.Cursor)
	}
	return history
}

func (l *Ledger) cursorAt(name string, end wire.Position) wire.Cursor {
	history := l.cursors.histories[name]
	if count := sort.Search(len(history), func(i int) bool { return history[i].since > end }); count > 0 {
		return history[count-1].Cursor
	}
	return wire.Cursor{Name: name}
}

func (l *Ledger) putCursor(changed wire.Cursor, entries wire.Index, frame *sealed) {
	if changed.Position > entries {
		l.fail(failure.CursorsHold, "the frame %v puts %+v beyond the log's %d entries", frame.LogID(), changed, entries)
	}
	if l.cursors.histories == nil {
		l.cursors.histories = map[string][]cursorVersion{}
	}
	l.cursors.histories[changed.Name] = append(l.cursors.histories[changed.Name], cursorVersion{changed, frame.End()})
}

func (l *Ledger) moveCursors(moves []wire.Move, entries wire.Index, frame *sealed) {
	for _, move := range moves {
		cursor := l.cursorAt(move.Cursor, frame.End())
		if cursor.Generation != move.Generation || cursor.Position != move.From {
			l.fail(failure.CursorsHold, "the frame %v makes the move %+v of %+v", frame.LogID(), move, cursor)
		}
		if move.Selection == 0 && cursor.Selection == 0 {
			l.fail(failure.CursorsHold, "the frame %v moves the free cursor %+v with no selection", frame.LogID(), cursor)
		}
		if cursor.Position = move.To; move.Selection != wire.AnySelection {
			cursor.Selection = cmp.Or(move.Selection, cursor.Selection)
		}
		l.putCursor(cursor, entries, frame)
	}
}

// changeCursors lets a cursor keep its generation only in a move forward or its first binding, and otherwise requires one that was never used.
func (l *Ledger) changeCursors(command *wire.ChangeCursors, entries wire.Index, frame *sealed) {
	used := l.cursors.lastGeneration
	for _, changed := range command.Cursors {
		was := l.cursorAt(changed.Name, frame.End())
		advanced := was
		advanced.Position = max(was.Position, changed.Position)
		advanced.Selection = cmp.Or(was.Selection, changed.Selection)
		changesHands := was.Generation != 0 && changed.Generation != 0 && changed.Worker != was.Worker
		if changed.Generation != 0 && changed != advanced && changed.Generation <= used || changesHands && changed.Position != was.Position {
			l.fail(failure.CursorsHold, "the frame %v changes %+v to %+v", frame.LogID(), was, changed)
		}
		l.cursors.lastGeneration = max(l.cursors.lastGeneration, changed.Generation)
		l.putCursor(changed, entries, frame)
	}
}

func (l *Ledger) impliesCursors(saved *state.State) error {
	for _, name := range slices.Sorted(maps.Keys(l.cursors.histories)) {
		if has, want := saved.Cursors.Get(name), l.cursorAt(name, saved.LogID.End); has != want {
			return fmt.Errorf("its checkpoint at %v has the cursor %+v, and the log then had %+v", saved.LogID, has, want)
		}
	}
	return nil
}

// BatchesOf lists the committed batches that begin in a range, of the streams that a filter should take.
func (l *Ledger) BatchesOf(filter wire.Filter, from, next wire.Index) (indexes []wire.Index) {
	for _, b := range l.batches[sort.Search(len(l.batches), func(i int) bool { return l.batches[i].index >= from }):] {
		if b.index >= next {
			break
		}
		if b.stream != wire.AuditStream && strings.HasPrefix(b.stream, filter.Prefix) && (filter.Shards == 0 || wire.ShardOf(b.stream, int(filter.Shards)) == int(filter.Shard)) {
			indexes = append(indexes, b.index)
		}
	}
	return indexes
}
