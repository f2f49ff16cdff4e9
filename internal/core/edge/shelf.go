package edge

import (
	"maps"
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/feed/fanout"
	"tideline/internal/core/wire"
)

const (
	// shelfLife is how long entries stay on the shelf. A read that falls further behind joins a convoy.
	shelfLife = 5 * time.Second
	// clockLife is how long the source's reading of the leader's clock is passed on.
	clockLife = time.Second
	// Each change of the shelf's streams holds up all of its readers for a round trip, so changes are gathered for this many peer statuses.
	peerStatusesPerChange = 3
	// It also wastes all that is on its way. So that a full link still carries mostly news, the next waits for this many such round trips.
	roundTripsPerChange = 8
)

// shelf is one read of the source, for all the streams that the edge's readers follow, and the last moments of what that has brought.
type shelf struct {
	streams   map[string]*stock
	askedFor  wire.ReadRequest // The streams of the latest request, some of which nobody may want any more.
	askedAs   wire.RequestID
	changed   bool
	changeAt  time.Duration
	levelling bool // The request is only to bring end up to date.

	askedAt  time.Duration
	answered bool
	retry    retry

	begun   bool
	heardAt time.Duration
	excerpts
}

// stock is a stream that is wanted.
type stock struct {
	addressing wire.Addressing
	reads, far int
	since      wire.Index // The shelf has it from here. This is Forever until the source has been asked for it.
}

// startFor is the index from which the shelf can serve a read, or Forever.
func (s *shelf) startFor(r *read) wire.Index {
	if !r.shelved || !s.begun {
		return wire.Forever
	}
	start := max(s.start, r.notBefore)
	for _, name := range r.Streams {
		start = max(start, s.streams[name].since)
	}
	return start
}

func (r *read) addressingOf(stream int) wire.Addressing {
	if len(r.Addressing) == 0 {
		return wire.AsStream
	}
	return r.Addressing[stream]
}

// mayShare is false for a whole topic, since only the source knows its partitions.
func (r *read) mayShare() bool {
	return r.Until == wire.Forever && len(r.Streams) > 0 && !r.Stripe && r.Filter == (wire.Filter{}) && !slices.Contains(r.Addressing, wire.AsTopic)
}

// shelve adds the streams of a read that the source has accepted, if it is one that can share.
func (e *Edge) shelve(r *read) {
	s := &e.shelf
	if r.shelved || !r.mayShare() {
		return
	}
	added := 0
	for i, name := range r.Streams {
		known, addressing := s.streams[name], r.addressingOf(i)
		if known == nil {
			added++
		}
		if known != nil && known.addressing != addressing || len(s.streams)+added > wire.MaxStreamsPerRead {
			return
		}
	}
	for i, name := range r.Streams {
		if s.streams[name] == nil {
			s.streams[name], s.changed = &stock{addressing: r.addressingOf(i), since: wire.Forever}, true
		}
		s.streams[name].reads++
	}
	r.shelved, r.notBefore = true, s.end
}

// setFar keeps a stream from crossing the tunnel twice while none of its reads is near. On a link that could carry it only once, they
// would never catch up.
func (s *shelf) setFar(r *read, far bool) {
	if r.far == far {
		return
	}
	r.far = far
	for _, name := range r.Streams {
		stock := s.streams[name]
		if far {
			stock.far++
		} else {
			stock.far--
		}
		s.changed = s.changed || (stock.far == stock.reads) != (stock.since == wire.Forever)
	}
}

func (e *Edge) unshelve(r *read) {
	if !r.shelved {
		return
	}
	e.shelf.setFar(r, false)
	for _, name := range r.Streams {
		stock := e.shelf.streams[name]
		if stock.reads--; stock.reads == 0 {
			delete(e.shelf.streams, name)
		}
		e.shelf.changed = e.shelf.changed || stock.reads == stock.far
	}
	r.shelved = false
}

func (e *Edge) tendShelf() {
	s := &e.shelf
	s.dropWhile(func(oldest *excerpt) bool { return e.now-oldest.cameAt > shelfLife || s.bytes > e.config.ShelfBytes })
	mustChange := s.changed && e.now >= s.changeAt && !s.levelling && (s.answered || s.askedAs == 0)
	switch isLevel := e.now-s.heardAt < e.config.PeerStatus || s.end >= e.tunnel.sourceEnd; {
	case !e.Ready() || e.now < s.retry.at:
	case s.changed && s.servesNobody():
		e.suspendShelf()
	case mustChange && (isLevel || !s.begun || len(s.streams) == 0):
		e.changeStreams()
	case mustChange: // The streams have been quiet, so a busy one that was added would be sent from long ago.
		e.askForShelf(0)
	case s.askedAs == 0 && len(s.askedFor.Streams) > 0:
		e.askForShelf(wire.Forever)
	}
}

func (e *Edge) changeStreams() {
	s := &e.shelf
	s.changed, s.changeAt, s.askedFor = false, e.now+peerStatusesPerChange*e.config.PeerStatus, wire.ReadRequest{}
	if len(s.streams) == 0 {
		e.clearShelf()
		return
	}
	var names []string
	for _, name := range slices.Sorted(maps.Keys(s.streams)) {
		if stock := s.streams[name]; stock.far == stock.reads {
			stock.since = wire.Forever
		} else {
			stock.since, names = min(stock.since, s.end), append(names, name)
		}
	}
	if s.askedFor = s.requestFor(names); len(names) == 0 {
		e.suspendShelf()
		return
	}
	e.askForShelf(wire.Forever)
	e.steerLate()
}

// servesNobody reports whether all the reads of the requested streams are far. To stop then wastes nothing, so it need not wait for changeAt.
func (s *shelf) servesNobody() bool {
	return len(s.askedFor.Streams) > 0 && !slices.ContainsFunc(s.askedFor.Streams, func(name string) bool {
		stock := s.streams[name]
		return stock == nil || stock.far < stock.reads
	})
}

// suspendShelf stops its read until a stream is wanted again.
func (e *Edge) suspendShelf() {
	s := &e.shelf
	for _, name := range s.askedFor.Streams {
		s.streams[name].since = wire.Forever
	}
	e.cancelShelf()
	s.dropAll()
	s.askedFor, s.begun, s.levelling = wire.ReadRequest{}, false, false
}

// requestFor names some of the shelf's streams.
func (s *shelf) requestFor(names []string) wire.ReadRequest {
	request := wire.ReadRequest{Streams: names, SkipRemoved: true}
	for _, name := range request.Streams {
		request.Addressing = append(request.Addressing, s.streams[name].addressing)
	}
	return request
}

func (e *Edge) steerLate() {
	var late []*read
	for _, id := range slices.Sorted(maps.Keys(e.asked)) {
		late = append(late, e.asked[id])
	}
	for _, c := range e.convoys {
		late = append(late, c.members...)
	}
	for _, r := range late {
		e.steer(r)
	}
}

// askForShelf replaces the shelf's request. An end of 0 is that of the log.
func (e *Edge) askForShelf(until wire.Index) {
	s := &e.shelf
	e.cancelShelf()
	s.askedAs, s.levelling = e.tunnel.newID(e.now), until == 0
	s.askedAt, s.answered = e.now, false
	request := s.askedFor
	request.ID, request.From, request.Until = s.askedAs, uint64(s.end), until
	request.Credit = uint32(e.config.WindowBytes)
	if !s.begun {
		request.Origin = wire.FromEnd
	}
	e.tunnel.ask(&request)
}

func (e *Edge) cancelShelf() {
	if e.shelf.askedAs != 0 {
		e.tunnel.ask(&wire.Cancel{ID: e.shelf.askedAs})
		e.shelf.askedAs = 0
	}
}

// clearShelf makes every read one of the source again.
func (e *Edge) clearShelf() {
	e.cancelShelf()
	e.shelf = shelf{streams: map[string]*stock{}, changeAt: e.now + peerStatusesPerChange*e.config.PeerStatus}
	for _, r := range e.allReads() {
		r.shelved, r.far = false, false
		e.leave(r)
		e.recall(r)
		e.steer(r)
	}
}

// dropExcerpts follows an erasure, which may have taken any of their entries. The reads that have yet to be sent some ask the source.
func (e *Edge) dropExcerpts() {
	for _, c := range e.convoys {
		c.dropAll()
	}
	if e.shelf.dropAll(); len(e.loans) > 0 {
		e.orders = append(e.orders, fanout.Withhold{})
	}
}

// restock takes in a reply to the shelf's request. A refusal or a removal concerns some of the reads, and the source knows which.
func (e *Edge) restock(reply wire.Message) {
	s := &e.shelf
	if s.retry.follows(reply, e.now, e.config) {
		s.askedAs, s.levelling = 0, false
		return
	}
	came, ok := excerptOf(reply)
	if !ok || s.begun && came.From != s.end {
		e.clearShelf()
		return
	}
	if !s.answered && !s.levelling {
		s.changeAt = max(s.changeAt, e.now+min(roundTripsPerChange*(e.now-s.askedAt), shelfLife))
	}
	s.answered, s.heardAt = true, e.now
	if s.add(came, e.now); len(e.loans) > 0 {
		e.orders = append(e.orders, came)
	}
	e.tunnel.owe(s.askedAs, came.Bytes)
	if reply.(*wire.Entries).Done() {
		s.askedAs, s.levelling = 0, false
	}
	if !s.begun {
		s.begun, s.start = true, came.From
		e.steerLate()
	}
}

// sendFrom sends a read one message, and returns its size.
func (e *Edge) sendFrom(x *excerpts, r *read) int {
	entries := x.cut(r.distinctStreams(), r.next, min(r.credit, int64(e.config.ChunkBytes)))
	entries.Clock = e.clock
	e.send(r, entries)
	return entries.Size()
}

func (r *read) distinctStreams() []string {
	return slices.Compact(slices.Sorted(slices.Values(r.Streams)))
}

// serveFromShelf sends a read one message, and lends it to the stage if that was all.
func (e *Edge) serveFromShelf(r *read) {
	s := &e.shelf
	sent := e.sendFrom(&s.excerpts, r)
	if r.next < s.end || r.credit <= 0 {
		return
	}
	e.board.Trace(notice.ReadShared)
	e.lastLoan++
	r.loan, e.loans[e.lastLoan] = e.lastLoan, r
	e.orders = append(e.orders, &fanout.Read{
		Loan: r.loan, Connection: r.reader.connection, User: r.reader.user, ID: r.ID, Streams: r.distinctStreams(),
		End: s.end, From: r.next, Until: r.Until, Told: r.told, Credit: r.credit, WantsProofs: r.reader.wantsProofs, JustSent: sent,
	})
}
