package bench

import (
	"context"
	"fmt"

	"tideline/client"
	"tideline/internal/check/audit"
	"tideline/internal/core/wire"
)

// trailReader reads the whole log of a cluster with users. It gives a stand-in for each event of the audit trail that it is told of,
// so the audit still holds it to every index.
type trailReader struct {
	reader *client.Reader
	events []client.Removal // Those not yet given.
	wake   context.CancelFunc

	held      client.Entry // It may have to wait for earlier events.
	isHolding bool
	err       error // For after those.
}

func openAroundTrail(ctx context.Context, log *client.Client, query client.Query) (_ Reader, err error) {
	r := &trailReader{wake: func() {}}
	query.OnRemoved = func(removal client.Removal) {
		if removal.IsOfAuditTrail() {
			r.events = append(r.events, removal)
		} else if !removal.Superseded {
			r.err = fmt.Errorf("the entries from index %d were removed: %w", removal.From, client.ErrGone)
		}
		r.wake() // No entry may follow.
	}
	if r.reader, err = log.Open(ctx, query); err != nil {
		return nil, err
	}
	return r, nil
}

func (r *trailReader) Next(ctx context.Context, entry *audit.Entry) error {
	for !r.isAtEvent() && !r.isHolding {
		if r.err != nil {
			return r.err
		}
		if err := r.fetch(ctx); err != nil {
			return err
		}
	}
	if !r.isAtEvent() {
		r.isHolding = false
		convert(&r.held, entry)
		return nil
	}
	*entry = audit.Entry{Index: wire.Index(r.events[0].From), Stream: audit.Withheld}
	if r.events[0].From++; r.events[0].From == r.events[0].Until {
		r.events = r.events[1:]
	}
	return nil
}

// fetch waits for an entry, an event or the read's end. It returns only the context's error, which the reader survives.
func (r *trailReader) fetch(ctx context.Context) error {
	waiting := ctx
	if r.reader.Buffered() == 0 {
		waiting, r.wake = context.WithCancel(ctx)
		defer r.wake()
	}
	var err error
	if r.held, err = r.reader.Next(waiting); err == nil {
		r.isHolding = true
	} else if waiting.Err() == nil {
		r.err = err
	} else {
		return ctx.Err()
	}
	return nil
}

// fetched is the index before which every entry, but not every event, has been given.
func (r *trailReader) fetched() uint64 {
	if r.isHolding {
		return r.held.Index
	}
	return r.reader.Position()
}

func (r *trailReader) isAtEvent() bool { return len(r.events) > 0 && r.events[0].From < r.fetched() }

func (r *trailReader) Position() wire.Index {
	if r.isAtEvent() {
		return wire.Index(r.events[0].From)
	}
	return wire.Index(r.fetched())
}

func (r *trailReader) Buffered() bool { return r.isHolding || r.isAtEvent() || r.reader.Buffered() > 0 }
func (r *trailReader) Close()         { r.reader.Close() }
