package replica

import (
	"time"

	"tideline/internal/wire"
)

const (
	// missedAfter is shorter than any client's timeout, and longer than it takes one to connect.
	missedAfter = 400 * time.Millisecond
	// searchEnds spans a Kafka client's default time for connecting. One that asks less often is only refreshing.
	searchEnds = 15 * time.Second
	// tryAgainAfter is how long a client is sent round before it is given another try at the leader.
	tryAgainAfter  = 5 * time.Minute
	maxClientBytes = 512
	maxExpected    = 1 << 16
)

// reach is a leader's guess at which clients cannot reach it, for those that cannot choose their own way. It expects to
// hear from a client that has been appending, or that has just been told who leads. If instead that client asks another
// replica who leads, it is advised to go round. A wrong guess costs a hop, and nothing else.
type reach struct {
	term wire.Term
	// Clients are forgotten a generation at a time.
	newer, older map[string]expectation
}

type expectation struct {
	since     time.Duration // Nothing has been heard from the client since.
	askedAt   time.Duration
	appending bool
}

func (e *reach) find(client string) (expected expectation, found bool) {
	if expected, found = e.newer[client]; !found {
		expected, found = e.older[client]
	}
	return expected, found
}

func (e *reach) set(client string, expected expectation) {
	if e.newer == nil || len(e.newer) >= maxExpected {
		e.newer, e.older = make(map[string]expectation), e.newer
	}
	e.newer[client] = expected
}

// leaderReach returns nil unless this replica leads.
func (r *Replica) leaderReach() *reach {
	if r.node.Role() != wire.Leader {
		return nil
	}
	if r.reach.term != r.node.Term() {
		r.reach = reach{term: r.node.Term()}
	}
	return &r.reach
}

// hear takes note of a message from a session that has said whose it is.
func (r *Replica) hear(s *session, message wire.Message) {
	_, appending := message.(*wire.AppendRequest)
	e := r.leaderReach()
	if e == nil || appending && r.now-s.appendedAt < missedAfter/8 { // A busy client is spared most of the look-ups.
		return
	}
	if appending {
		s.appendedAt = r.now
		e.set(s.client, expectation{since: r.now, askedAt: r.now, appending: true})
	} else if expected, found := e.find(s.client); found && (!expected.appending || r.now-expected.since >= missedAfter) {
		delete(e.newer, s.client)
		delete(e.older, s.client)
	}
}

// askReach does not queue behind writes, since it is most needed when those are in trouble.
func (r *Replica) askReach(from origin, request *wire.ReachRequest) {
	w, e := write{origin: from, request: request}, r.leaderReach()
	switch {
	case e != nil && from.via != 0:
		r.answer(w, wire.Result{Advice: r.adviseOn(e, request.Client)})
	case e == nil && from.via == 0 && request.Forward && r.node.Leader() != 0:
		r.forward(w)
	default:
		r.answer(w, wire.Result{Advice: wire.ComeDirectly})
	}
}

func (r *Replica) adviseOn(e *reach, client string) wire.Advice {
	expected, found := e.find(client)
	if !found || r.now-expected.askedAt > searchEnds || r.now-expected.since > tryAgainAfter {
		expected = expectation{since: r.now}
	}
	expected.askedAt = r.now
	if e.set(client, expected); r.now-expected.since < missedAfter {
		return wire.ComeDirectly
	}
	return wire.GoRound
}
