package edge

import (
	"maps"
	"slices"
	"sort"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/feed/fanout"
	"tideline/internal/core/wire"
)

const (
	// shelfLife is how long entries stay on the shelf. A read that falls further behind is served by the source for itself alone,
	// and a few hundred of those fill the source's link, so that none catches up.
	shelfLife = 5 * time.Second
	// clockLife is how long the source's reading of the leader's clock is passed on.
	clockLife = time.Second
	// Each change of the shelf's streams holds up all of its readers for a round trip, so changes are gathered for this many peer statuses.
	peerStatusesPerChange = 3
)

// shelf is one read of the source, for all the streams that the edge's readers follow, and the last moments of what that has brought.
type shelf struct {
	streams   map[string]*stock
	askedFor  wire.ReadRequest // The streams of the latest request, some of which nobody may want any more.
	askedAs   wire.RequestID
	changed   bool
	changeAt  time.Duration
	levelling bool // The request is only to bring end up to date.

	begun      bool
	start, end wire.Index // The excerpts cover this.
	heardAt    time.Duration
	excerpts   []excerpt
	bytes      int
}

// stock is a stream that is wanted.
type stock struct {
	addressing wire.Addressing
	reads      int
	since      wire.Index // The shelf has it from here. This is Forever until the source has been asked for it.
}

type excerpt struct {
	fanout.Excerpt
	cameAt time.Duration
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

// shelve adds the streams of a read that the source has accepted, if it is one that can share. A whole topic cannot, since
// only the source knows its partitions.
func (e *Edge) shelve(r *read) {
	s := &e.shelf
	if r.shelved || r.Until != wire.Forever || len(r.Streams) == 0 || r.Stripe || r.Filter != (wire.Filter{}) {
		return
	}
	added := 0
	for i, name := range r.Streams {
		known, addressing := s.streams[name], r.addressingOf(i)
		if known == nil {
			added++
		}
		if addressing == wire.AsTopic || known != nil && known.addressing != addressing || len(s.streams)+added > wire.MaxStreamsPerRead {
			return
		}
	}
	for i, name := range r.Streams {
		if s.streams[name] == nil {
			s.streams[name], s.changed = &stock{addressing: r.addressingOf(i), since: wire.Forever}, true
		}
		s.streams[name].reads++
	}
	r.shelved, r.notBefore = true, e.tunnel.sourceEnd
}

func (e *Edge) unshelve(r *read) {
	if !r.shelved {
		return
	}
	for _, name := range r.Streams {
		if e.shelf.streams[name].reads--; e.shelf.streams[name].reads == 0 {
			delete(e.shelf.streams, name)
			e.shelf.changed = true
		}
	}
	r.shelved = false
}

func (e *Edge) tendShelf() {
	s := &e.shelf
	for len(s.excerpts) > 0 && (e.now-s.excerpts[0].cameAt > shelfLife || s.bytes > e.config.ShelfBytes) {
		s.start, s.bytes = s.excerpts[0].Next, s.bytes-s.excerpts[0].Bytes
		s.excerpts[0], s.excerpts = excerpt{}, s.excerpts[1:]
	}
	mustChange := s.changed && e.now >= s.changeAt && !s.levelling
	switch isLevel := e.now-s.heardAt < e.config.PeerStatus || s.end >= e.tunnel.sourceEnd; {
	case !e.Ready():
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
	for _, name := range slices.Sorted(maps.Keys(s.streams)) {
		wanted := s.streams[name]
		wanted.since = min(wanted.since, s.end)
		s.askedFor.Streams, s.askedFor.Addressing = append(s.askedFor.Streams, name), append(s.askedFor.Addressing, wanted.addressing)
	}
	e.askForShelf(wire.Forever)
	e.steerAsked()
}

func (e *Edge) steerAsked() {
	for _, id := range slices.Sorted(maps.Keys(e.asked)) {
		e.steer(e.asked[id])
	}
}

// askForShelf replaces the shelf's request. An end of 0 is that of the log.
func (e *Edge) askForShelf(until wire.Index) {
	s := &e.shelf
	if s.askedAs != 0 {
		e.tunnel.ask(&wire.Cancel{ID: s.askedAs})
	}
	s.askedAs, s.levelling = e.tunnel.newID(e.now), until == 0
	request := s.askedFor
	request.ID, request.From, request.Until = s.askedAs, uint64(s.end), until
	request.Credit, request.SkipRemoved = uint32(e.config.WindowBytes), true
	if !s.begun {
		request.Origin = wire.FromEnd
	}
	e.tunnel.ask(&request)
}

// clearShelf makes every read one of the source again.
func (e *Edge) clearShelf() {
	if e.shelf.askedAs != 0 {
		e.tunnel.ask(&wire.Cancel{ID: e.shelf.askedAs})
	}
	e.shelf = shelf{streams: map[string]*stock{}, changeAt: e.now + peerStatusesPerChange*e.config.PeerStatus}
	for _, r := range e.allReads() {
		r.shelved = false
		e.recall(r)
		e.steer(r)
	}
}

// dropExcerpts follows an erasure, which may have taken any of their entries. The reads that have yet to be sent some ask the source.
func (e *Edge) dropExcerpts() {
	s := &e.shelf
	if s.start, s.excerpts, s.bytes = s.end, nil, 0; len(e.loans) > 0 {
		e.orders = append(e.orders, fanout.Withhold{})
	}
}

// restock takes in a reply to the shelf's request. A refusal or a removal concerns some of the reads, and the source knows which.
func (e *Edge) restock(reply wire.Message) {
	s := &e.shelf
	entries, ok := reply.(*wire.Entries)
	var batches []wire.Delivery
	if !ok || len(entries.Removed) > 0 || s.begun && entries.From != s.end ||
		entries.Deliveries(func(d wire.Delivery) { batches = append(batches, d) }) != nil {
		e.clearShelf()
		return
	}
	came := fanout.Excerpt{From: entries.From, Next: entries.Next, Batches: batches, Bytes: entries.Size()}
	s.end, s.heardAt = came.Next, e.now
	if len(e.loans) > 0 {
		e.orders = append(e.orders, came)
	}
	if came.Bytes > 0 {
		s.excerpts, s.bytes = append(s.excerpts, excerpt{came, e.now}), s.bytes+came.Bytes
		e.tunnel.owe(s.askedAs, came.Bytes)
	}
	if entries.Done() {
		s.askedAs, s.levelling = 0, false
	}
	if !s.begun {
		s.begun, s.start = true, came.From
		e.steerAsked()
	}
}

// serveFromShelf sends a read one message, and lends it to the stage if that was all.
func (e *Edge) serveFromShelf(r *read) {
	s, streams := &e.shelf, slices.Compact(slices.Sorted(slices.Values(r.Streams)))
	entries, room := &wire.Entries{Next: max(r.next, s.end), Clock: e.clock}, min(r.credit, int64(e.config.ChunkBytes))
	var batches []wire.Delivery
search:
	for _, kept := range s.excerpts[sort.Search(len(s.excerpts), func(i int) bool { return s.excerpts[i].Next > r.next }):] {
		for _, batch := range kept.Batches {
			if _, wanted := slices.BinarySearch(streams, batch.Stream); !wanted || batch.Index < r.next {
				continue
			}
			if room <= 0 {
				entries.Next = batch.Index
				break search
			}
			batches, room = append(batches, batch), room-int64(len(batch.Stream)+len(batch.Batch))
		}
	}
	entries.Lend(batches)
	entries.Settle() // Or a slow connection would keep whole excerpts in memory.
	if e.send(r, entries); r.next < s.end || r.credit <= 0 {
		return
	}
	e.board.Trace(notice.ReadShared)
	e.lastLoan++
	r.loan, e.loans[e.lastLoan] = e.lastLoan, r
	e.orders = append(e.orders, &fanout.Read{
		Loan: r.loan, Connection: r.reader.connection, User: r.reader.user, ID: r.ID, Streams: streams,
		End: s.end, From: r.next, Until: r.Until, Told: r.told, Credit: r.credit, WantsProofs: r.reader.wantsProofs, JustSent: entries.Size(),
	})
}
