package feed

import "tideline/internal/core/wire"

// cursorWork is what it costs to look up a cursor.
const cursorWork = 2

// describeCursors takes one step, so that a group's cursors are from one instant.
func (b *catalogBuilder) describeCursors() (work int) {
	for _, name := range b.request.Cursors {
		b.catalog.Cursors = append(b.catalog.Cursors, b.state.Cursors.Get(name))
	}
	return cursorWork * len(b.request.Cursors)
}

func (b *catalogBuilder) listCursor() (work int) {
	cursor, found := b.state.Cursors.At(b.slot)
	if !found || b.endPageIfFull() {
		b.cursorsDone = true
		return 0
	}
	b.slot++
	if cursor.Name != "" {
		b.catalog.Cursors = append(b.catalog.Cursors, cursor)
		b.pageBytes += cursor.Size()
	}
	return cursorWork
}

func checkCursorsAsked(request *wire.CatalogRequest) *wire.Result {
	switch {
	case len(request.Cursors) > wire.MaxShards:
		return &wire.Result{Code: wire.TooLarge, Detail: "a request names no more cursors than a group can have"}
	case request.ListCursors && (request.ListTopics || request.ListStreams || request.ListGroups || len(request.Cursors) > 0):
		return &wire.Result{Code: wire.Invalid, Detail: "a listing of cursors goes with no other, and names none"}
	}
	for _, name := range request.Cursors {
		if err := wire.CheckName(name); err != nil {
			return &wire.Result{Code: wire.Invalid, Detail: "cursor: " + err.Error()}
		}
	}
	return nil
}
