package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
)

// Job says what Process works on.
type Job struct {
	// Name is that of the cursor which keeps the job's place. With Shards it names the group, whose cursors are Name#0 and so on.
	Name string
	// Query selects the entries. Once the job has moved its cursor, a worker that selects other streams fails with ErrInvalid,
	// until SetCursor frees the cursor for them. Its From matters only if the cursor is new.
	// With AtTime the cursor is created once that time has passed, or an entry has reached it.
	// Process follows without end, so Follow is implied, and Until, Shard and Shards must be zero.
	Query Query
	// MaxEntries bounds what the handler is given at once. The default is 1,000. It gets fewer if its output was too large.
	MaxEntries int
	// OnResume, if it is set, is called whenever work starts or starts over from a cursor. A handler that keeps state in memory
	// must rebuild it then, since its last output may not have been saved, or another worker may have gone further.
	OnResume func(Cursor) error

	// Shards, unless it is zero, makes the job a group: its streams are divided into so many shards, up to 64 and for good, and
	// those are shared among the workers that are alive. With 1, one worker is busy and the others stand by. With zero,
	// every worker handles every entry, and the output of the quickest is saved.
	Shards int
	// Worker names this one in listings. The default is random.
	Worker string
	// Lease is how long a worker may be silent before others take its shards. The default is 6 s. No value risks a duplicate.
	Lease time.Duration
}

// Handler turns some entries, in the log's order, into the records to append for them, if any. It may be given an entry
// again, but only one of its outputs for that entry is saved. In a group it is called for several shards at once.
type Handler func(ctx context.Context, entries []Entry) ([]Record, error)

const (
	defaultMaxEntries = 1000
	// idleAfter is how long a worker waits for an entry before it moves its cursor past those of other streams. That keeps its
	// lag honest, and its place out of what retention deletes.
	idleAfter = 5 * time.Second
	// lateArrivals is how long past its time a waiting job still holds back earlier entries, which may be on their way.
	lateArrivals = time.Second
	// troublePause keeps a worker from spinning on a refusal that comes at once, such as a full disk's.
	troublePause = 100 * time.Millisecond
)

// Process reads a job's entries, gives them to the handler, and appends its output together with the move of the job's cursor.
// So the log gets the output for each entry exactly once, however many workers there are and whenever they die.
//
// It outlasts outages, and returns only the context's error, the handler's, or a refusal that no retry would change.
// The cursor is created if need be. If that of a job without Shards is deleted meanwhile, Process fails with ErrNoCursor.
func (c *Client) Process(ctx context.Context, job Job, handle Handler) error {
	switch {
	case job.Query.Until != 0 || job.Query.Shards != 0 || job.Query.Shard != 0:
		return &Error{Detail: "a job's query has no Until, Shard or Shards", reason: ErrInvalid}
	case job.Shards < 0 || job.Shards > wire.MaxShards || job.MaxEntries < 0:
		return &Error{Detail: "a job has from 0 to 64 Shards, and MaxEntries is not negative", reason: ErrInvalid}
	case job.Shards > 0:
		return c.processShards(ctx, job, handle)
	}
	err := persist(ctx, func() error {
		start, isNew, err := c.startOf(ctx, job.Name, job.Query)
		if isNew {
			_, err = c.replaceCursor(ctx, wire.SetCursor, Cursor{Name: job.Name}, start)
		}
		return err
	})
	if err != nil {
		return err
	}
	return c.newProcessor(job, job.Name, handle).run(ctx)
}

// startOf is where a cursor should be created, if it is new.
func (c *Client) startOf(ctx context.Context, name string, query Query) (position uint64, isNew bool, err error) {
	if _, err = c.Cursor(ctx, name); !errors.Is(err, ErrNoCursor) {
		return 0, false, err
	}
	if !query.From.given {
		return 0, true, nil
	}
	// A cursor keeps no time, so a time to come has no place until an entry has reached it. One that has passed must get its place
	// even so, or a job that takes its time from the clock at each start would skip what came while it was down.
	isDated, date := query.From.origin == wire.FromTime, time.UnixMilli(int64(query.From.from))
	hasPassed := isDated && !date.After(time.Now())
	query.Linearizable, query.Follow = true, !hasPassed
	reader, err := c.Open(ctx, query)
	if errors.Is(err, ErrNoTopic) {
		query.Follow = true // A job may start before its topic.
		reader, err = c.Open(ctx, query)
	}
	if err != nil {
		return 0, false, err
	}
	defer reader.Close()
	if !query.Follow {
		if first, err := reader.Next(ctx); err != io.EOF {
			return first.Index, err == nil, err
		}
	}
	for isDated && !hasPassed && time.Since(date) < lateArrivals {
		waiting, cancel := context.WithTimeout(ctx, idleAfter)
		first, err := reader.Next(waiting)
		if cancel(); !errors.Is(err, context.DeadlineExceeded) {
			return first.Index, err == nil, err
		}
		if _, err = c.Cursor(ctx, name); !errors.Is(err, ErrNoCursor) { // Somebody may have set it meanwhile.
			return 0, false, err
		}
	}
	return reader.index(), true, nil
}

// handlersError is the user's own, which ends the work whatever it wraps.
type handlersError struct{ error }

// persist repeats a step for as long as it fails for a reason that may pass.
func persist(ctx context.Context, step func() error) error {
	for {
		err := step()
		if own, isOwn := err.(handlersError); isOwn {
			return own.error
		}
		switch {
		case err == nil, errors.Is(err, ErrClosed):
			return err
		case ctx.Err() != nil:
			return ctx.Err()
		case errors.Is(err, ErrCursorChanged):
		case errors.Is(err, ErrUnknown), errors.Is(err, ErrUnavailable), errors.Is(err, ErrDiskFull):
			select {
			case <-ctx.Done():
			case <-time.After(troublePause):
			}
		default:
			return err
		}
	}
}

// processor works on one cursor.
type processor struct {
	*Client
	job     Job
	handle  Handler
	cursor  Cursor
	most    int // Entries for the next call of the handler.
	entries []Entry
	stored  wire.Cursor // As it was when the work last started over.
}

func (c *Client) newProcessor(job Job, cursor string, handle Handler) *processor {
	job.MaxEntries = cmp.Or(job.MaxEntries, defaultMaxEntries)
	return &processor{Client: c, job: job, handle: handle, cursor: Cursor{Name: cursor}, most: job.MaxEntries}
}

// run returns nil only if its shard has gone to another worker. After an unknown outcome it just reads the cursor again: a try
// that lands later either fails, or makes the next one fail.
func (p *processor) run(ctx context.Context) error {
	return persist(ctx, func() error {
		catalog, err := p.catalog(ctx, wire.CatalogRequest{Cursors: []string{p.cursor.Name}})
		if err != nil {
			return err
		}
		p.stored = catalog.Cursors[0]
		switch mismatch := p.stored.CheckSelection(p.job.Query.encode().Selection()); {
		case p.job.Shards > 0 && p.stored.Worker != p.job.Worker:
			return nil
		case p.stored.Generation == 0:
			return errNoCursor(p.stored.Name)
		case mismatch != nil:
			return &Error{Detail: mismatch.Error(), reason: ErrInvalid}
		}
		if p.cursor = cursorOf(p.stored, catalog); p.job.OnResume != nil {
			if err := p.job.OnResume(p.cursor); err != nil {
				return handlersError{err}
			}
		}
		for follow := false; err == nil; follow = !follow {
			err = p.read(ctx, follow)
		}
		return err
	})
}

// read processes entries until it has been idle for a while, or unless it follows, up to the present end of the log.
// Only a read with an end is told how far it has come while its own streams are quiet.
func (p *processor) read(ctx context.Context, follow bool) error {
	reader, err := p.open(ctx, follow)
	if !follow && errors.Is(err, ErrNoTopic) {
		return nil // One that follows waits for the topic.
	} else if err != nil {
		return err
	}
	defer reader.Close()
	for {
		readErr := p.gather(ctx, reader, follow)
		if err := p.commit(ctx, reader.Position()); err != nil {
			return err
		}
		if readErr == io.EOF || errors.Is(readErr, context.DeadlineExceeded) && ctx.Err() == nil {
			return nil
		} else if readErr != nil {
			return readErr
		}
	}
}

// open begins a read at the cursor.
func (p *processor) open(ctx context.Context, follow bool) (*Reader, error) {
	query := p.job.Query
	query.Follow, query.From = follow, Start{}
	if p.cursor.Position > 0 {
		query.From = AtIndex(p.cursor.Position)
	} else {
		query.Linearizable = true // Or a replica that is behind would begin with entries that are gone.
	}
	removals := newRemovals(&query)
	if query.OnRemoved == nil {
		removals.since = cmp.Or(p.stored.Since, removals.since)
	}
	return p.openRead(ctx, query, removals)
}

// bind keeps the cursor for workers that select the same streams. It comes before the first move.
func (p *processor) bind(ctx context.Context) error {
	if p.stored.Selection != 0 {
		return nil
	}
	p.stored.Selection = p.job.Query.encode().Selection()
	return p.do(ctx, &caller.Call{Request: &wire.CursorRequest{Action: wire.BindCursor, Cursor: p.stored}})
}

// gather waits for one entry, and takes any more that have arrived.
func (p *processor) gather(ctx context.Context, reader *Reader, follow bool) error {
	if follow {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, idleAfter)
		defer cancel()
	}
	p.entries = nil // The handler may keep the last ones.
	for len(p.entries) < p.most && (len(p.entries) == 0 || reader.hasArrived(ctx)) {
		entry, err := reader.Next(ctx)
		if err != nil {
			return err
		}
		p.entries = append(p.entries, entry)
	}
	return nil
}

// hasArrived reports whether Next would return an entry without waiting.
func (r *Reader) hasArrived(ctx context.Context) bool {
	for r.Buffered() == 0 {
		r.client.mu.Lock()
		isWaiting := len(r.inbox) > 0
		r.client.mu.Unlock()
		if !isWaiting || r.refill(ctx) != nil { // Next will meet the error again.
			return false
		}
	}
	return true
}

func (p *processor) commit(ctx context.Context, position uint64) (err error) {
	if position <= p.cursor.Position || ctx.Err() != nil {
		return ctx.Err()
	}
	if err := p.bind(ctx); err != nil {
		return err
	}
	batch := Batch{Moves: []Move{p.cursor.MoveTo(position)}}
	if len(p.entries) > 0 {
		if batch.Records, err = p.handle(ctx, p.entries); err != nil {
			return handlersError{err}
		}
	}
	_, err = p.AppendBatch(ctx, batch)
	switch {
	case err == nil:
		p.cursor.Position, p.most = position, min(p.most+p.most/16+1, p.job.MaxEntries)
	case errors.Is(err, ErrTooLarge) && len(p.entries) > 1:
		p.most = len(p.entries) / 2
		return &Error{reason: ErrCursorChanged} // So it starts over at once.
	}
	return err
}
