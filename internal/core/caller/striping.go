package caller

import (
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// This file spreads a heavy read over several nodes. One connection may not carry it, and it would overload one node's link.
//
// The read is cut into ranges of indexes, the stripes. Each is an ordinary read with a call of its own, which the user never
// sees, so it fails over and gets credit as any read does. Many are open at once, mostly for entries that are yet to be
// written. What arrives for the first goes straight to the user, and the rest is kept until its turn.
//
// The read runs at the pace of its slowest node. So a node whose stripe holds up the others is left out for a while.

const (
	// DefaultStripeRate is how many bytes a second a read asks of each node.
	DefaultStripeRate = 16 << 20
	// maxStripeNodes is how many nodes a read is spread over. Slow ones are left out only while minStripeNodes remain.
	maxStripeNodes, minStripeNodes = 8, 2
)

// striping is the state of a read that is striped.
type striping struct {
	nodes      []*peer    // Those that are given stripes. The source stands in while there are none.
	stripes    []*Call    // In the log's order.
	end        wire.Index // Where the last of them ends.
	progressAt time.Duration
	// replyTime is the mean time to a stripe's first message. It includes queues, and the time to read a disk or the archive.
	replyTime time.Duration

	// blockedAt is since when another node's entries have been waiting for the first stripe, or Never.
	blockedAt time.Duration
	// timeout is how long they may wait. It doubles when it expires, since all nodes may be slow, and halves at relaxAt.
	timeout, relaxAt time.Duration
}

func (s *striping) noteReplyTime(took time.Duration) { s.replyTime += (took - s.replyTime) / 8 }

// stripe is the state of one range of a striped read.
type stripe struct {
	whole    *Call
	assigned *peer
	early    []*wire.Entries // What has arrived before its turn.
}

// nodesWanted is how many nodes a read's recent rate calls for. A read that its connections hold back uses each of
// them for more than the stripe rate, and so asks for one more.
func (r *readSide) nodesWanted(q *queryState) int {
	bytesPerNode := max(1, r.config.StripeRate/int(time.Second/meterPeriod))
	if q.window < bytesPerNode {
		return 1 // Its stripes would be tiny.
	}
	return min(1+q.meter.peakBytes()/bytesPerNode, maxStripeNodes)
}

// noteDistant keeps a read whole for a while. Each stripe would wait for the archive by itself, where one node can read ahead.
func (r *readSide) noteDistant(call *Call) {
	const keptWholeFor = 3 * time.Second
	if call.query.stripe != nil {
		call = call.query.stripe.whole
	}
	call.query.wholeUntil = r.now + keptWholeFor
}

func (r *readSide) isHeavyReplay(call *Call) bool {
	return r.now < call.query.wholeUntil && r.nodesWanted(call.query) > 1
}

func isStriped(call *Call) bool { return call.query.striping != nil }

// advanceStriping starts, feeds and stops the striping of each heavy read.
func (r *readSide) advanceStriping() {
	anyStriped := false
	for _, call := range r.caller.queries { // New stripes are appended, and are not visited.
		q := call.query
		mayStripe := q.open && q.stripe == nil && call.Node == 0 && !r.config.OnlySeed && r.now >= q.wholeUntil
		if nodes := r.nodesWanted(q); !q.edge.keeps(r.now, nodes) && mayStripe && nodes > 1 {
			r.startStriping(call)
		}
		if isStriped(call) {
			anyStriped = true
			r.tendStripes(call)
		}
	}
	if anyStriped {
		r.caller.queries = slices.DeleteFunc(r.caller.queries, (*Call).ended)
	}
}

// startStriping waits until there are nodes to share the read.
func (r *readSide) startStriping(whole *Call) {
	q := whole.query
	nodes := r.stripeNodes(nil, r.nodesWanted(q))
	if len(nodes) < minStripeNodes {
		return
	}
	r.caller.withdraw(whole)
	whole.deadline = Never // It is not without a replica. If it stalls it is no longer striped.
	q.striping = &striping{nodes: nodes, end: q.next, progressAt: r.now, blockedAt: Never, timeout: shortestStripeTimeout}
}

// stripeNodes fills a list with the first fit nodes in this client's order. It calls on those that it knows nothing of.
func (r *readSide) stripeNodes(nodes []*peer, wanted int) []*peer {
	awaited := 0
	take := func(p *peer) {
		switch {
		case len(nodes)+awaited >= wanted, r.isLastResort(p) && len(nodes)+awaited >= minStripeNodes:
		case r.rank(p) == following:
			nodes = append(nodes, p)
		case r.sparedStripes(p) || !r.mayServe(p):
		case p.view == nil || r.due(p.viewAt+viewLife):
			r.caller.visit(p)
			awaited++
		}
	}
	for _, lastResort := range []bool{false, true} {
		for _, p := range r.caller.peers {
			if r.now >= p.lateUntil && !r.sparedStripes(p) && r.isLastResort(p) == lastResort {
				take(p)
			}
		}
	}
	wanted = minStripeNodes
	for _, p := range r.caller.peers {
		if r.now < p.lateUntil && p != r.source.lastLate {
			take(p)
		}
	}
	return nodes
}

// tendStripes opens as many stripes as the window allows. It gives up striping if the entries have slowed to a trickle, or
// if a stripe has failed: the read will then meet that failure itself, at the right place.
func (r *readSide) tendStripes(whole *Call) {
	q := whole.query
	s := q.striping
	failed := slices.ContainsFunc(s.stripes, func(call *Call) bool { return call.Outcome.Verdict == Refused })
	if failed || r.now < q.wholeUntil || r.due(s.progressAt+stripeWithin) {
		r.stopStriping(whole)
		q.meter = meter{}
		return
	}
	r.dropLateNode(s)
	// The list does not shrink with the rate, because a pause in the log is usually followed by a burst.
	s.nodes = r.stripeNodes(s.nodes[:0], max(r.nodesWanted(q), len(s.nodes), minStripeNodes))
	if q.next > s.end+wire.LeapUnit/2 { // A stripe has ended beyond a leap.
		s.end = q.next
	}
	for q.hasRoomFor(len(s.stripes)+1) && s.end < q.until {
		r.openStripe(whole)
	}
}

func (r *readSide) openStripe(whole *Call) {
	q := whole.query
	s := q.striping
	// A stripe should fit within its first credit, with some to spare.
	indexes := q.meter.indexesFor(q.stripeWindow() * 2 / 3)
	until := s.end + min(indexes, q.until-s.end)
	asked := whole.Request.(*wire.ReadRequest)
	request := &wire.ReadRequest{Streams: asked.Streams, Addressing: asked.Addressing, Stripe: true, SkipRemoved: asked.SkipsRemoved()}
	request.Linearizable, request.Until = staysLinearizable(asked), until
	request.Filter, request.SkipDeleted = asked.Filter, asked.SkipDeleted
	request.SkipGivenUp, request.FirstStripe = asked.SkipGivenUp, len(s.stripes) == 0
	call := &Call{Request: request, deadline: Never}
	call.query = &queryState{
		patience: replyWithin, begun: true, next: s.end, until: until, since: q.since, window: q.stripeWindow(),
		stripe: &stripe{whole: whole, assigned: r.leastBusyNode(s)},
	}
	s.stripes = append(s.stripes, call)
	s.end = until
	r.caller.queries = append(r.caller.queries, call)
}

// dropLateNode leaves out the first stripe's node, if that has held up the others for too long.
func (r *readSide) dropLateNode(s *striping) {
	if r.now >= s.relaxAt {
		s.timeout = max(s.timeout/2, shortestStripeTimeout)
		s.relaxAt = r.now + relaxStripeTimeoutEvery
	}
	if s.blockedAt == Never {
		return
	}
	first := s.stripes[0].query
	if first.peer == nil || first.open && first.credit <= 0 {
		s.blockedAt = r.now // It is waiting for this client, and not for a node.
		return
	}
	if !r.due(s.blockedAt + s.timeout) {
		return
	}
	r.source.lastLate = first.peer
	r.avoidLate(first.peer)
	s.blockedAt = r.now
	s.timeout *= 2
	s.relaxAt = r.now + relaxStripeTimeoutEvery
}

func (r *readSide) avoidLate(p *peer) {
	if r.now >= p.lateUntil+avoidLateFor {
		p.lateFor = avoidLateFor
	} else if r.now >= p.lateUntil {
		p.lateFor = min(2*p.lateFor, longestLateFor)
	}
	p.lateUntil = r.now + r.caller.jittered(p.lateFor)
}

func (q *queryState) stripeWindow() int { return max(1, q.window/wire.MaxStripes) }

// hasRoomFor reports whether a striped read's window holds so many stripes, beside what its user has yet to take.
func (q *queryState) hasRoomFor(stripes int) bool {
	return stripes <= wire.MaxStripes && q.held+stripes*q.stripeWindow() <= q.window
}

// leastBusyNode is the node with the fewest of a read's unfinished stripes. So a slower one gets fewer.
func (r *readSide) leastBusyNode(s *striping) *peer {
	best, bestLoad := r.source.peer, wire.MaxStripes+1
	for _, p := range s.nodes {
		load := 0
		for _, call := range s.stripes {
			if !call.ended() && call.query.stripe.assigned == p {
				load++
			}
		}
		if load < bestLoad {
			best, bestLoad = p, load
		}
	}
	return best
}

// stripeTarget keeps a stripe with its node for as long as the read uses that node.
func (r *readSide) stripeTarget(one *stripe) *peer {
	s := one.whole.query.striping
	if !slices.Contains(s.nodes, one.assigned) {
		one.assigned = r.leastBusyNode(s)
	}
	return one.assigned
}

// stripeArrived passes on a stripe's entries if it is their turn, and then all that waited for them.
func (r *readSide) stripeArrived(call *Call, entries *wire.Entries) {
	s := call.query.stripe.whole.query.striping
	if call == s.stripes[0] {
		r.passOn(call, entries)
	} else if entries.Next > entries.From {
		kept := *entries
		kept.Removed = slices.Clone(entries.Removed)
		kept.Data = r.caller.stripeBuffers.clone(entries.Data)
		call.query.stripe.early = append(call.query.stripe.early, &kept)
	}
	for len(s.stripes) > 0 && s.stripes[0].Outcome.Verdict == Succeeded {
		s.stripes = s.stripes[1:]
		s.progressAt = r.now
		s.blockedAt = Never
		if len(s.stripes) > 0 {
			first := s.stripes[0]
			for _, early := range first.query.stripe.early {
				r.passOn(first, early)
				if r.config.LendsEntries {
					r.caller.stripeBuffers.noteDelivered(early.Data)
				}
			}
			first.query.stripe.early = nil
		}
	}
	if s.blockedAt == Never && s.isBlocked() {
		s.blockedAt = r.now
	}
}

// isBlocked reports whether another node's entries are waiting for the first stripe.
func (s *striping) isBlocked() bool {
	return slices.ContainsFunc(s.stripes, func(call *Call) bool {
		later := call.query.stripe
		return len(later.early) > 0 && later.assigned != s.stripes[0].query.stripe.assigned
	})
}

// passOn makes a stripe's message the read's next. An earlier stripe's last batch may have reached into this one.
func (r *readSide) passOn(call *Call, entries *wire.Entries) {
	whole := call.query.stripe.whole
	q := whole.query
	call.query.held -= len(entries.Data)
	if next := min(entries.Next, q.until); next > q.next {
		r.caller.deliver(whole, &wire.Entries{From: q.next, Next: next, Until: q.until, Data: entries.Data, Removed: entries.Removed.Within(q.next, next)})
	}
}

// stopStriping drops a read's stripes, with what they hold. The read goes on from where its user has been brought to.
func (r *readSide) stopStriping(whole *Call) {
	q := whole.query
	if q.striping == nil {
		return
	}
	for _, call := range q.striping.stripes {
		r.caller.abort(call, Cancelled, nil)
	}
	q.striping = nil
	r.caller.stripeBuffers = stripeBuffers{}
	r.caller.restartClock(whole)
}
