package caller

import (
	"cmp"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// mostEdgesPassed is how many edges a read tries before it falls back on the source, which could not serve all of their readers.
const mostEdgesPassed = 3

// edgeChoice is the edge that a read should be at. A source names its own edges, and all of its readers of one stream rank them
// alike (rendezvous hashing). So each edge takes only its part of the log, and the source sends the log about once.
//
// The client keeps its source, which answers everything else. A read stays where it is until the chosen edge has answered.
type edgeChoice struct {
	edge                *peer         // Nil if the source has none that is fit.
	from                *wire.Welcome // What it was chosen from.
	chosenAt            time.Duration
	passed              []wire.NodeID // These were unfit. They get another chance at retryAt.
	retryAt             time.Duration
	slow                wire.NodeID // This one is avoided until slowUntil.
	slowUntil, judgedAt time.Duration
	lightAt             time.Duration // See keeps.
}

func suitsAnEdge(call *Call) (*wire.ReadRequest, bool) {
	request, isRead := call.Request.(*wire.ReadRequest)
	return request, isRead && request.Until == wire.Forever && len(request.Streams) > 0 && !slices.Contains(request.Addressing, wire.AsTopic)
}

func (e *edgeChoice) isUnused() bool { return e.edge == nil && len(e.passed) == 0 }

// keeps reports whether a read that would take so many nodes stays whole at its edge. There it shares its stream's bytes. Stripes do not,
// and readers that turned to those whenever they were catching up would fill the followers' links, just after something had made many late.
func (e *edgeChoice) keeps(now time.Duration, nodes int) bool {
	const mostNodes, longestBurst = 4, 3 * time.Second
	if nodes <= mostNodes {
		e.lightAt = now
	}
	return !e.isUnused() && now < e.lightAt+longestBurst
}

// isLastResort reports whether a node gets stripes only for want of others. A relay's link is needed for its edges, and the followers' are free.
func (r *readSide) isLastResort(p *peer) bool {
	return p.far || p.node.IsRelay() && r.source.sparingReads && !r.source.sparingStripes
}

// isSlow reports whether the edge has long been far later than the source. Its heaviest reads are the first to find so, and the wait is random,
// so that most may stay once some have left.
func (e *edgeChoice) isSlow(c *Caller) bool {
	const slowLag = 500 * time.Millisecond
	p, source := e.edge, c.reading.source.peer
	if source == nil || p.lagAt == longAgo || p.lag-c.reading.lag.floor() < slowLag || e.slow != 0 {
		e.judgedAt = 0
		return false
	}
	if e.judgedAt == 0 {
		e.judgedAt = c.now + c.jittered(slowLag)
	}
	if !c.due(e.judgedAt) {
		return false
	}
	if source.viewAt < e.judgedAt || p.lagAt < e.judgedAt-slowLag {
		if c.visit(source); p.lagAt < e.judgedAt-slowLag {
			c.visit(p) // A quiet stream brings no reading.
		}
		return false
	}
	e.judgedAt = c.now + c.jittered(longestLagBackoff)
	return source.lagAt != longAgo && p.lag-source.lag >= slowLag
}

// target is the node that should have a query which names none.
func (e *edgeChoice) target(c *Caller, call *Call) *peer {
	source, present := c.reading.source.peer, call.query.peer
	if e.isUnused() && (source == nil || source.welcome == e.from) {
		return source
	}
	request, suits := suitsAnEdge(call)
	if !suits {
		return source
	}
	if e.revise(c) {
		e.choose(c, request.Streams[0])
	}
	if source != nil && present != nil && present != source && c.due(source.askedAt+2*learnEvery) {
		c.visit(source) // Nothing else would, and it tells of its edges when it is pinged.
	}
	switch {
	case e.edge == nil:
		return source
	case c.reading.rank(e.edge) == following:
		return e.edge
	case e.edge != present && e.edge.askedAt < e.chosenAt || e.edge.link == 0:
		c.reading.callOn(e.edge)
	}
	if e.edge.asking {
		c.due(e.edge.silentSince() + suspectAfter)
	}
	if c.reading.rank(present) == following || e.edge == present || e.edge.asking && (len(e.passed) > 0 || c.reading.inCrowd()) {
		return present
	}
	return source
}

// revise takes in what has changed, and reports whether that calls for another choice.
func (e *edgeChoice) revise(c *Caller) (changed bool) {
	if source := c.reading.source.peer; source != nil && source.welcome != nil && source.welcome != e.from {
		e.from, changed = source.welcome, true
	}
	hasAnswered := func(edge wire.NodeID) bool { return c.reading.rank(c.connectedTo(edge)) == following }
	switch {
	case e.edge != nil && e.isUnfit(c):
		e.passed, e.retryAt = append(e.passed, e.edge.node), c.now+c.jittered(demoteFor)
	case e.edge != nil && len(e.from.Layout.Edges) > 1 && e.isSlow(c):
		e.slow, e.slowUntil = e.edge.node, c.now+c.jittered(avoidSlowFor)
	case e.slow != 0 && c.due(e.slowUntil):
		e.slow = 0
	case len(e.passed) > 0 && c.due(e.retryAt):
		e.passed = nil
	case slices.ContainsFunc(e.passed, hasAnswered):
		e.passed = e.passed[:slices.IndexFunc(e.passed, hasAnswered)]
	default:
		return changed
	}
	return true
}

func (e *edgeChoice) isUnfit(c *Caller) bool {
	p, source := e.edge, c.reading.source.peer
	switch rank := c.reading.rank(p); {
	case p.link == 0:
		return p.failure != "" && p.failedAt >= e.chosenAt
	case p.view == nil:
		return c.due(p.silentSince() + suspectAfter)
	case rank != outOfTouch:
		return rank != following
	case source != nil && c.due(source.viewAt+rethinkEvery):
		c.visit(source) // In an election it has lost the leader too, and so have its other edges.
		return false
	}
	return c.reading.rank(source) > outOfTouch
}

func (e *edgeChoice) choose(c *Caller, stream string) {
	e.edge, e.chosenAt = nil, c.now
	edges := slices.DeleteFunc(slices.Clone(e.from.Layout.Edges), func(edge wire.Member) bool {
		return slices.Contains(e.passed, edge.ID) || edge.ID == e.slow
	})
	if len(edges) == 0 || len(e.passed) >= mostEdgesPassed {
		return
	}
	hash := fnv.New64a()
	hash.Write([]byte(stream))
	weight := func(edge wire.Member) uint64 { return rand.NewPCG(hash.Sum64(), uint64(edge.ID)).Uint64() }
	chosen := slices.MaxFunc(edges, func(a, b wire.Member) int { return cmp.Compare(weight(a), weight(b)) })
	c.learn(chosen.ID, chosen.Addr)
	if at := slices.IndexFunc(c.peers, func(p *peer) bool { return p.node == chosen.ID }); at >= 0 {
		e.edge, c.peers[at].lower = c.peers[at], true
	}
}
