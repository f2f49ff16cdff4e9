// Package edge serves reads on a node that keeps no log, and takes from its source only the streams that its readers follow.
//
//	readers ──> edge ── the start of each read ────────────────────> source's feed
//	                 ── one read for many that are late: a convoy ─>
//	                 ── one read of all their streams: the shelf ──>
//
// Every read begins as a read of the source, through a tunnel (tunnel.go, and supplier.go for the other end). So the source
// decides where it starts, confirms it if it is linearizable, and refuses what it must. One that follows named streams then puts
// them on the shelf (shelf.go), and catches up with that in a convoy (convoy.go). It is served from the shelf, and then by the
// same fan-out stage as on any node. Whenever neither can go on with it, it is a read of the source again.
//
// journal/decisions/reads/edges.md has the reasons and the figures.
package edge

import (
	"maps"
	"math"
	"slices"
	"time"

	"tideline/internal/core/base/fair"
	"tideline/internal/core/base/notice"
	"tideline/internal/core/feed"
	"tideline/internal/core/feed/fanout"
	"tideline/internal/core/wire"
)

const (
	// These keep an edge within what a source's feed allows one connection. A reader that is refused reads at the source itself.
	maxHeldBytes, maxAsked = 12 << 20, wire.MaxOpenReads - 1
	// turnReads is how many reads one Advance serves from the shelf.
	turnReads = 32
)

// Config is the sizes and times of both ends of a tunnel.
type Config struct {
	Cluster     wire.ClusterID
	ChunkBytes  int           // About the largest message to a reader.
	WindowBytes int           // What a source sends an edge before it hears back.
	ShelfBytes  int           // The most that the shelf keeps.
	PeerStatus  time.Duration // Between messages in a quiet tunnel.
	Patience    time.Duration // The silence that ends one.
	Pause       time.Duration // The least time between a source's messages to one edge.
}

// Node is what either end needs of its raft.Node.
type Node interface {
	CaughtUpSource() wire.NodeID
	Send(wire.NodeID, wire.Body)
	SendTo(wire.NodeID, wire.Incarnation, wire.Body)
}

// Edge takes the place of the feed.
type Edge struct {
	config Config
	reply  func(connection uint64, message wire.Message)
	board  *notice.Board
	now    time.Duration

	tunnel  tunnel
	shelf   shelf
	readers map[uint64]*reader
	asked   map[wire.RequestID]*read // By the IDs of their requests to the source.
	due     []*read

	convoys  []*convoy
	fetching map[wire.RequestID]*convoy
	past     pastEnds
	tendedAt time.Duration

	heldBytes  int
	heldByUser map[string]int

	loans    map[fanout.Loan]*read
	lastLoan fanout.Loan
	orders   []fanout.Order
	clock    int64 // In the source's latest message, which came at clockAt.
	clockAt  time.Duration
}

// reader is one connection.
type reader struct {
	connection           uint64
	user                 string
	reads                map[wire.RequestID]*read // One that is closed on loan stays until it is returned.
	clogged, wantsProofs bool
}

// read is a client's ReadRequest, or else its query.
type read struct {
	reader *reader
	wire.ReadRequest
	query wire.Message // An EndRequest or a CatalogRequest.
	bytes int

	begun      bool       // The source has answered, so Until and Since are set too.
	next, told wire.Index // Its cursor, and the Next of its last message.
	credit     int64

	askedAs    wire.RequestID // Not 0 while it is a read of the source.
	askedUntil wire.Index
	shelved    bool       // Its streams are on the shelf.
	notBefore  wire.Index // What the shelf has before this may have been removed before the read began.
	loan       fanout.Loan

	convoy *convoy
	waited time.Duration // For convoys, less the time that it has travelled since.
	far    bool          // It is so late that the shelf would drop what it took for this read now.
	alone  bool          // The source must serve it until it reaches the shelf.

	queued, closed bool
}

// New makes an edge that has no tunnel yet.
func New(config Config, node Node, board *notice.Board, reply func(connection uint64, message wire.Message)) *Edge {
	return &Edge{
		config: config, reply: reply, board: board, tunnel: tunnel{node: node}, shelf: shelf{streams: map[string]*stock{}},
		readers: map[uint64]*reader{}, asked: map[wire.RequestID]*read{}, heldByUser: map[string]int{}, loans: map[fanout.Loan]*read{},
		fetching: map[wire.RequestID]*convoy{},
	}
}

// SetTime tells the edge the time.
func (e *Edge) SetTime(now time.Duration) { e.now = now }

// Ready reports whether the edge has a source that answers.
func (e *Edge) Ready() bool { return e.tunnel.received > 0 }

// Take handles a client's message if that is for a feed, and reports whether it was.
func (e *Edge) Take(connection uint64, user string, message wire.Message) bool {
	from := e.readers[connection]
	if from == nil {
		from = &reader{connection: connection, user: user, reads: map[wire.RequestID]*read{}}
		e.readers[connection] = from
	}
	switch request := message.(type) {
	case *wire.ReadRequest:
		e.open(&read{reader: from, ReadRequest: *request, credit: max(1, int64(request.Credit)), bytes: feed.Footprint(request)})
	case *wire.EndRequest:
		e.open(&read{reader: from, ReadRequest: wire.ReadRequest{ID: request.ID}, query: request, bytes: feed.Footprint(request)})
	case *wire.CatalogRequest:
		if !request.OnlyNamesCursors() { // Other answers depend on who asks, which the source is not told, or have no small bound.
			e.reply(connection, &wire.Result{ID: request.ID, Code: wire.Unavailable, Detail: "an edge keeps no catalog: ask a relay or a replica"})
			break
		}
		e.open(&read{reader: from, ReadRequest: wire.ReadRequest{ID: request.ID}, query: request, bytes: feed.Footprint(request)})
	case *wire.Credit:
		e.addCredit(from.reads[request.ID], request.Bytes)
	case *wire.Cancel:
		if r := from.reads[request.ID]; r != nil && r.query == nil {
			e.close(r)
		}
	case *wire.Ping:
		from.wantsProofs = request.Witness
		return false
	default:
		return false
	}
	return true
}

func (e *Edge) open(r *read) {
	memory, user := fair.Pool{Size: maxHeldBytes, Quota: maxHeldBytes * 3 / 4}, r.reader.user
	refusal := &wire.Result{ID: r.ID, Code: wire.Busy}
	switch {
	case !e.Ready():
		refusal.Code, refusal.Detail = wire.Unavailable, "this edge is not in touch with a source that has caught up"
	case r.reader.reads[r.ID] != nil:
		refusal.Detail = "a request with this ID is open, or has only just been cancelled"
	case !memory.Allows(r.bytes, e.heldByUser[user], e.heldBytes):
		refusal.Detail = "this edge has no memory for more of this user's reads: try a relay"
	default:
		r.reader.reads[r.ID] = r
		e.heldBytes, e.heldByUser[user] = e.heldBytes+r.bytes, e.heldByUser[user]+r.bytes
		e.steer(r)
		return
	}
	e.reply(r.reader.connection, refusal)
}

func (e *Edge) addCredit(r *read, bytes uint32) {
	if r == nil || r.closed || r.query != nil {
		return
	}
	if r.credit += int64(bytes); r.loan != 0 {
		e.orders = append(e.orders, fanout.Credit{Loan: r.loan, Bytes: bytes})
	} else if r.askedAs != 0 {
		e.tunnel.ask(&wire.Credit{ID: r.askedAs, Bytes: bytes})
	}
	e.steer(r)
}

func (r *read) isEager() bool { return !r.reader.clogged && (r.credit > 0 || r.query != nil) }

// steer decides who serves a read next, after anything about it has changed.
func (e *Edge) steer(r *read) {
	if r.closed || r.queued || r.loan != 0 || !r.isEager() {
		return
	}
	switch start := e.shelf.startFor(r); {
	case r.next >= start:
		e.withdraw(r)
		e.leave(r)
		e.shelf.setFar(r, false)
		r.alone, r.queued, e.due = false, true, append(e.due, r)
	case r.shelved && !r.alone:
		if e.travel(r) {
			r.queued, e.due = true, append(e.due, r)
		}
	case start != wire.Forever && (r.askedAs == 0 || r.askedUntil == wire.Forever):
		// A cursor moves only with a message. One comes when a read with an end has reached it, however quiet its streams.
		e.ask(r, max(start, e.shelf.end))
	case r.askedAs == 0:
		e.ask(r, r.Until)
	}
}

func (e *Edge) mayAsk() bool { return len(e.asked)+len(e.fetching) < maxAsked }

// ask makes a read one of the source, from where it stands.
func (e *Edge) ask(r *read, until wire.Index) {
	if e.withdraw(r); !e.mayAsk() {
		e.fail(r, wire.Result{Code: wire.Busy, Detail: "this edge has too many reads that it cannot share: try a relay"})
		return
	}
	r.askedAs, r.askedUntil = e.tunnel.newID(e.now), until
	e.asked[r.askedAs] = r
	switch query := r.query.(type) {
	case *wire.EndRequest:
		e.tunnel.ask(&wire.EndRequest{ID: r.askedAs, Streams: query.Streams, Linearizable: query.Linearizable})
		return
	case *wire.CatalogRequest:
		asked := *query
		asked.ID = r.askedAs
		e.tunnel.ask(&asked)
		return
	}
	request := r.ReadRequest
	request.ID, request.Until, request.Credit = r.askedAs, until, uint32(min(r.credit, math.MaxUint32))
	if r.begun {
		request.SkipRemoved = r.SkipsRemoved()
		request.Origin, request.From, request.Linearizable = wire.FromIndex, uint64(r.next), false
	} else if r.mayShare() {
		request.Credit = 1
	}
	e.tunnel.ask(&request)
}

func (e *Edge) withdraw(r *read) {
	if r.askedAs != 0 {
		e.tunnel.ask(&wire.Cancel{ID: r.askedAs})
		e.forget(r)
	}
}

func (e *Edge) forget(r *read) {
	delete(e.asked, r.askedAs)
	r.askedAs = 0
}

// answered takes in one of the source's replies.
func (e *Edge) answered(reply wire.Message) {
	if entries, ok := reply.(*wire.Entries); ok {
		e.clock, e.clockAt = entries.Clock, e.now
	}
	id := wire.ReplyID(reply)
	e.tunnel.owesAck = e.tunnel.owesAck || id != e.shelf.askedAs
	r := e.asked[id]
	if r == nil {
		if c := e.fetching[id]; c != nil {
			e.fetched(c, reply)
		} else if id != 0 && id == e.shelf.askedAs {
			e.restock(reply)
		}
		return
	}
	switch reply := reply.(type) {
	case *wire.Entries:
		e.passOn(r, *reply)
	case *wire.Seeking:
		e.reply(r.reader.connection, &wire.Seeking{ID: r.ID})
	case *wire.End:
		end := *reply
		end.ID = r.ID
		e.answerQuery(r, &end)
	case *wire.Catalog:
		catalog := *reply
		catalog.ID = r.ID
		e.answerQuery(r, &catalog)
	case *wire.Result:
		e.forget(r)
		e.fail(r, *reply)
	}
}

func (e *Edge) answerQuery(r *read, reply wire.Message) {
	e.forget(r)
	e.reply(r.reader.connection, reply)
	e.close(r)
}

func (e *Edge) passOn(r *read, entries wire.Entries) {
	if entries.Done() {
		e.forget(r)
	}
	if !r.begun {
		if r.told, r.Until, r.Since = entries.From, entries.Until, entries.Since; r.mayShare() {
			e.withdraw(r)
		}
	}
	if e.send(r, &entries); r.next >= r.Until {
		e.close(r)
		return
	}
	r.alone = r.alone || entries.Distant
	if e.shelve(r); r.shelved && !r.alone {
		e.withdraw(r)
	}
	e.steer(r)
}

// send moves a read on, and tells its reader if there is anything to tell.
func (e *Edge) send(r *read, entries *wire.Entries) {
	entries.ID, entries.From, entries.Until = r.ID, r.told, r.Until
	// Only the source serves these reads, and it sends nothing needless. One of the whole log is told when it passes the audit trail.
	isProgress := r.Filter != (wire.Filter{}) || len(r.Streams) == 0
	if r.next = entries.Next; !r.begun || isProgress || entries.Size() > 0 || len(entries.Removed) > 0 || entries.Done() {
		r.begun, r.told, r.credit = true, entries.Next, r.credit-int64(entries.Size())
		e.reply(r.reader.connection, entries)
	}
}

func (e *Edge) fail(r *read, refusal wire.Result) {
	refusal.ID = r.ID
	e.reply(r.reader.connection, &refusal)
	e.close(r)
}

func (e *Edge) close(r *read) {
	if r.closed {
		return
	}
	r.closed = true
	e.withdraw(r)
	e.leave(r)
	e.unshelve(r)
	e.heldBytes, e.heldByUser[r.reader.user] = e.heldBytes-r.bytes, e.heldByUser[r.reader.user]-r.bytes
	if e.recall(r); r.loan == 0 {
		delete(r.reader.reads, r.ID)
	}
}

func (e *Edge) recall(r *read) {
	if r.loan != 0 {
		e.orders = append(e.orders, fanout.Recall{Loan: r.loan})
	}
}

// readsOf lists a connection's reads in a fixed order.
func (e *Edge) readsOf(connection uint64) (reads []*read) {
	if from := e.readers[connection]; from != nil {
		for _, id := range slices.Sorted(maps.Keys(from.reads)) {
			reads = append(reads, from.reads[id])
		}
	}
	return reads
}

func (e *Edge) allReads() (reads []*read) {
	for _, connection := range slices.Sorted(maps.Keys(e.readers)) {
		reads = append(reads, e.readsOf(connection)...)
	}
	return reads
}

// SetClogged holds back a connection's reads, or lets them go on. Nothing is kept for them meanwhile.
func (e *Edge) SetClogged(connection uint64, clogged bool) {
	if from := e.readers[connection]; from != nil {
		from.clogged = clogged
	}
	for _, r := range e.readsOf(connection) {
		if clogged {
			e.withdraw(r)
			e.recall(r)
		}
		e.steer(r)
	}
}

// Close ends all of a connection's reads.
func (e *Edge) Close(connection uint64) {
	for _, r := range e.readsOf(connection) {
		e.close(r)
	}
	delete(e.readers, connection)
}

// Advance sends what is due, and reports whether more is.
func (e *Edge) Advance() (hasMore bool) {
	e.tendTunnel()
	e.tendShelf()
	for served := 0; served < turnReads && len(e.due) > 0; served++ {
		r := e.due[0]
		e.due[0], e.due, r.queued = nil, e.due[1:], false
		switch c := r.convoy; {
		case r.closed || r.reader.clogged:
		case r.next >= e.shelf.startFor(r):
			e.leave(r)
			e.shelf.setFar(r, false)
			e.serveFromShelf(r)
		case c != nil && c.covers(r):
			e.sendFrom(&c.excerpts, r)
		}
		e.steer(r)
	}
	e.tendConvoys()
	e.tunnel.flush(e.now, e.config, e.shelf.askedAs)
	return len(e.due) > 0
}

// TakeOrders returns what the fan-out stage is to be told, or nil. The stamp lacks its proof.
func (e *Edge) TakeOrders() *fanout.Orders {
	if len(e.orders) == 0 {
		return nil
	}
	orders := &fanout.Orders{List: e.orders}
	if age := e.now - e.clockAt; e.clock != 0 {
		orders.Stamp = fanout.Stamp{Clock: e.clock + age.Milliseconds(), ClockLife: clockLife - age}
	}
	e.orders = nil
	return orders
}

// Lent is how many reads the stage has.
func (e *Edge) Lent() int { return len(e.loans) }

// Reported takes in the stage's report.
func (e *Edge) Reported(report *fanout.Report) {
	for _, returned := range report.Returned {
		r := e.loans[returned.Loan]
		delete(e.loans, r.loan)
		r.loan, r.credit = 0, r.credit-returned.Bytes
		if r.told, r.next = returned.Told, max(r.next, returned.Told); r.closed {
			delete(r.reader.reads, r.ID)
		}
		e.steer(r)
	}
	if report.Bytes > 0 {
		e.orders = append(e.orders, fanout.Noted{Bytes: report.Bytes})
	}
}
