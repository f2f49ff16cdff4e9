package client

import (
	"context"
	"sync"

	"tideline/internal/core/wire"
)

// Visit is the cheapest way to read. It calls visit with the entries as they arrive, some at a time, until visit
// reports false, when it returns nil, or until it meets what Next would return as an error.
//
// Nothing is copied and no goroutine is woken, so there are two rules. The entries and their bytes are good only during
// the call. And visit may run on a goroutine that serves many connections, so it must be brief, must never block and
// must not call the client.
func (r *Reader) Visit(ctx context.Context, visit func(entries []Entry) (more bool)) error {
	for {
		rest := r.entries[r.taken:]
		if r.taken = len(r.entries); len(rest) > 0 && !visit(rest) {
			return nil
		}
		if r.damage != nil {
			return r.damage
		}
		if err := ctx.Err(); err != nil {
			return &Error{cause: err}
		}
		message, err := r.take(visit)
		switch {
		case err != nil:
			return err
		case message != nil:
			r.hold(message)
		case !r.awaitVisits(ctx):
			return r.damage
		}
	}
}

// awaitVisits waits while the network's goroutine does the visiting, and reports whether the visitor wants more.
func (r *Reader) awaitVisits(ctx context.Context) (more bool) {
	select {
	case <-r.ready:
	case <-ctx.Done():
	}
	r.client.mu.Lock()
	defer r.client.mu.Unlock()
	more, r.visitor = r.visitor != nil, nil
	return more
}

var spareEntries = sync.Pool{New: func() any { return new([]Entry) }}

// show runs the visitor on a message that is only lent. It needs the client's lock.
func (r *Reader) show(message *wire.Entries) {
	entries := spareEntries.Get().(*[]Entry)
	defer spareEntries.Put(entries)
	*entries = r.unpack((*entries)[:0], message)
	if len(*entries) > 0 && !r.visitor(*entries) || r.damage != nil {
		r.visitor = nil
		nudge(r.ready)
	}
}
