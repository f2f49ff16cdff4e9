package bench

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// gatherPatience is how long the parts of a run wait for each other to be started.
const gatherPatience = 5 * time.Minute

// note is all that the parts of a split run say to each other. None tells another what to run: each has the workload
// from its own command line.
//
//	another part          the first part
//	Hello            ->
//	                 <-   Plan
//	(empty)          <->  (empty)          twice: all have prefilled, and all are ready, which starts the clocks
//	Record           ->
//	                 <-   Slicing          unless the log has no indexes
//	Slice            ->
//	                 <-   Passed
//
// Either may send a Failure at any time, which ends the run everywhere.
type note struct {
	Hello   *hello
	Plan    *plan
	Record  *record
	Slicing *slicing
	Slice   *slice
	Passed  bool
	Failure string
}

type hello struct {
	Part     Part
	Workload string // A digest of it, and of the door that it goes through.
}

// plan is what the first part chose that all must agree on.
type plan struct {
	Seed   uint64
	Prefix string     // Of the streams' names.
	From   wire.Index // Where the log ended when the run began.
}

// meeting is one part's connections: the first's to all the others, or another's to the first.
// A run that is not split has none, and then every method does nothing.
type meeting struct {
	first bool
	links []*partLink
}

type partLink struct {
	number  int // Of the part at the far end.
	conn    net.Conn
	encoder *gob.Encoder
	decoder *gob.Decoder
	notes   chan note
}

func newPartLink(conn net.Conn) *partLink {
	return &partLink{
		number: 1, conn: conn, encoder: gob.NewEncoder(conn), decoder: gob.NewDecoder(conn), notes: make(chan note, 1),
	}
}

// gather returns once all parts have met. From then on, a part that fails or vanishes aborts the others.
func (m *meeting) gather(ctx context.Context, abort context.CancelCauseFunc, addr string, me hello) (err error) {
	if m.first = me.Part.first(); me.Part.count() == 1 {
		return nil
	}
	waiting, cancel := context.WithTimeout(ctx, gatherPatience)
	defer cancel()
	if m.first {
		err = m.host(waiting, addr, me)
	} else {
		err = m.join(waiting, addr, me)
	}
	if err != nil {
		return fmt.Errorf("meeting the other parts at %s: %w", addr, err)
	}
	for _, link := range m.links {
		go link.listen(ctx, abort)
	}
	return nil
}

func (m *meeting) host(ctx context.Context, addr string, me hello) error {
	// A machine's own name often resolves to an address that the others cannot reach.
	if host, port, _ := net.SplitHostPort(addr); host != "localhost" && net.ParseIP(host) == nil {
		addr = ":" + port
	}
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return err
	}
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	met := map[int]bool{1: true}
	for len(met) < me.Part.Of {
		conn, err := listener.Accept()
		if err != nil {
			return fmt.Errorf("only %d of %d parts came: %w", len(met), me.Part.Of, errors.Join(ctx.Err(), err))
		}
		link := newPartLink(conn)
		var first note
		_ = conn.SetReadDeadline(time.Now().Add(patience))
		if link.decoder.Decode(&first) != nil || first.Hello == nil {
			_ = conn.Close()
			continue
		}
		_ = conn.SetReadDeadline(time.Time{})
		other := first.Hello
		link.number, m.links = other.Part.Number, append(m.links, link)
		switch {
		case other.Workload != me.Workload:
			return fmt.Errorf("part %v has another workload, or goes through another door", other.Part)
		case other.Part.Of != me.Part.Of || met[link.number]:
			return fmt.Errorf("part %v does not fit with those that came before it", other.Part)
		}
		met[link.number] = true
	}
	slices.SortFunc(m.links, func(a, b *partLink) int { return a.number - b.number })
	return nil
}

func (m *meeting) join(ctx context.Context, addr string, me hello) error {
	dialer := net.Dialer{Timeout: 5 * time.Second}
	for {
		conn, err := dialer.DialContext(ctx, "tcp", addr)
		if err == nil {
			m.links = append(m.links, newPartLink(conn))
			return m.tell(note{Hello: &me})
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(200 * time.Millisecond):
		}
	}
}

func (l *partLink) listen(ctx context.Context, abort context.CancelCauseFunc) {
	for {
		var next note
		if err := l.decoder.Decode(&next); err != nil {
			abort(fmt.Errorf("part %d is gone: %w", l.number, err))
			return
		}
		if next.Failure != "" {
			abort(fmt.Errorf("part %d: %s", l.number, next.Failure))
			return
		}
		select {
		case l.notes <- next:
		case <-ctx.Done():
			return
		}
		if next.Passed {
			return
		}
	}
}

func (m *meeting) tell(said note) (err error) {
	for _, link := range m.links {
		_ = link.conn.SetWriteDeadline(time.Now().Add(gatherPatience))
		if failed := link.encoder.Encode(said); failed != nil {
			err = errors.Join(err, fmt.Errorf("writing to part %d: %w", link.number, failed))
		}
	}
	return err
}

// hear waits for the next note over each link.
func (m *meeting) hear(ctx context.Context) (notes []note, err error) {
	for _, link := range m.links {
		select {
		case next := <-link.notes:
			notes = append(notes, next)
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	return notes, nil
}

// inStep returns on all parts within a one-way trip of each other, once all have called it and the first has done what
// it does meanwhile.
func (m *meeting) inStep(ctx context.Context, meanwhile func() error) error {
	hear := func() error { _, err := m.hear(ctx); return err }
	tell := func() error { return m.tell(note{}) }
	steps := []func() error{tell, hear}
	if m.first {
		steps = []func() error{hear, meanwhile, tell}
	}
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// leave tells the others how this part ended.
func (m *meeting) leave(failure string) {
	if failure != "" || m.first {
		_ = m.tell(note{Passed: failure == "", Failure: failure}) // They may be why it failed.
	}
	for _, link := range m.links {
		_ = link.conn.Close()
	}
}
