package feed

import (
	"slices"

	"tideline/internal/core/state/streams"
	"tideline/internal/core/wire"
)

// Rows is where the feed gets the rows of streams that the state does not know. See coldrows.Finder.
type Rows interface {
	Await(user string, names []string, then func(ok bool))
	List(user, prefix, from string, count int, then func(*streams.Page))
}

// rowGate holds a request back until the state knows its streams.
type rowGate struct{ *Feed }

func rowsUnavailable() *wire.Result {
	return &wire.Result{Code: wire.Unavailable, Detail: "this node cannot read a stream's row now, from its own disk or any other"}
}

// resume goes on with the requests whose searches have ended. Only now is the state sure to be whole.
func (g rowGate) resume() {
	resumed := g.resumed
	g.resumed = nil
	for _, then := range resumed {
		then()
	}
}

// holds reports whether there are any names to fetch. If so it calls then once they have been, or once the read has failed for that.
func (g rowGate) holds(r *read, unknown []string, then func()) bool {
	if len(unknown) == 0 {
		return false
	}
	g.Rows.Await(r.reader.User, unknown, func(ok bool) {
		g.resumed = append(g.resumed, func() {
			if refusal := rowsUnavailable(); !ok {
				if r.isReadBack { // Its door would take the entries for lost.
					refusal.Code = wire.Busy
				}
				g.fail(r, refusal)
			}
			then()
		})
	})
	return true
}

func (g rowGate) addUnknown(unknown []string, s *subscription) []string {
	if !g.state.Knows(s.stream) {
		unknown = append(unknown, s.stream)
	}
	if s.addressing == wire.AsPartition {
		if topic, _, _ := wire.StreamPartition(s.stream); !g.state.Knows(topic) {
			unknown = append(unknown, topic)
		}
	}
	return unknown
}

func (g rowGate) unknownOfAll(r *read) (unknown []string) {
	for i := range r.subscriptions {
		unknown = g.addUnknown(unknown, &r.subscriptions[i])
		if !r.started {
			unknown = append(unknown, slices.DeleteFunc(formerPartitions(g.state, &r.subscriptions[i]), g.state.Knows)...)
		}
	}
	return unknown
}

// unknownToPlan lists what the planning of a read's next pull would need.
func (g rowGate) unknownToPlan(r *read) (unknown []string) {
	if len(g.state.Cold.Runs) == 0 {
		return nil
	}
	if r.inquiry != nil {
		return r.inquiry.unknown()
	}
	if r.isNarrowed() {
		return slices.DeleteFunc(slices.Clone(r.narrowing.streams), g.state.Knows)
	}
	if slices.ContainsFunc(r.active, func(s *subscription) bool { return s.addressing == wire.AsTopic }) {
		return g.unknownOfAll(r) // A new partition makes them all active.
	}
	for _, s := range r.active {
		unknown = g.addUnknown(unknown, s)
	}
	return unknown
}

// holdsPull reports whether a read that has left its queue must wait for rows. It then queues again by itself.
func (g rowGate) holdsPull(r *read) bool {
	unknown := g.unknownToPlan(r)
	return len(unknown) > 0 && g.holds(r, unknown, func() { g.release(r) })
}

// whenKnown calls then, unless the read ends first, at a moment when all of its streams are known.
func (g rowGate) whenKnown(r *read, then func()) {
	if !r.closed && !g.holds(r, g.unknownOfAll(r), func() { g.whenKnown(r, then) }) {
		then()
	}
}

// unknownToSend lists the streams in a message that may have been trimmed, for all that the state knows.
func (g rowGate) unknownToSend(entries *wire.Entries) (unknown []string) {
	if g.state.KnowsStarts() {
		return nil
	}
	for _, delivery := range entries.Lent() {
		if !g.state.Knows(delivery.Stream) {
			unknown = append(unknown, delivery.Stream)
		}
	}
	return unknown
}

// holdsMessage reports whether a message cannot be sent yet. If so it calls then once it is worth asking again, or the read has failed.
func (g rowGate) holdsMessage(r *read, entries *wire.Entries, then func()) bool {
	return g.holds(r, g.unknownToSend(entries), then) || g.holdsToHalve(r, entries, then)
}

func (g rowGate) deliverAfter(r *read, entries wire.Entries) {
	inArchive := r.inArchive
	g.holdsMessage(r, &entries, func() {
		if r.inArchive = inArchive; !r.closed {
			g.deliver(r, entries, nil)
		}
		r.inArchive = false
	})
}

// awaitsRows is a builder's reply when it cannot go on until its query's fetch has been done. The query then starts again.
var awaitsRows wire.Message = new(wire.Result)

// lacks reports whether a query must wait for any of these streams, and if so sets its fetch.
func (g rowGate) lacks(q *query, user string, names []string) bool {
	isUnknown := func(name string) bool { return !g.state.Knows(name) }
	if !slices.ContainsFunc(names, isUnknown) {
		return false
	}
	q.fetch = func(then func(bool)) { g.Rows.Await(user, names, then) }
	return true
}

// fetchFor keeps a connection out of the queues while its first query waits.
func (g rowGate) fetchFor(reader *Reader) {
	reader.queries[0].fetch(func(ok bool) {
		g.resumed = append(g.resumed, func() {
			if reader.scheduled = false; ok || reader.closed {
				g.scheduleQueries(reader)
			} else {
				refusal := rowsUnavailable()
				refusal.ID = reader.queries[0].id
				g.finishQuery(reader, refusal)
			}
		})
	})
}
