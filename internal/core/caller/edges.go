package caller

import (
	"cmp"
	"hash/fnv"
	"math/rand/v2"
	"slices"

	"tideline/internal/core/wire"
)

// edgeChoice is the edge that a read should be at. A source names its own edges, and all of its readers of one stream choose the
// same one (rendezvous hashing). So each edge takes only its part of the log, and the source sends the log about once.
//
// The client keeps its source, which answers everything else, and serves the read whenever the edge is unfit.
type edgeChoice struct {
	edge *peer         // Nil if the source has none.
	from *wire.Welcome // What it was chosen from.
}

func suitsAnEdge(call *Call) (*wire.ReadRequest, bool) {
	request, isRead := call.Request.(*wire.ReadRequest)
	return request, isRead && request.Until == wire.Forever && len(request.Streams) > 0 && !slices.Contains(request.Addressing, wire.AsTopic)
}

// target is the node that should have a query which names none.
func (e *edgeChoice) target(c *Caller, call *Call) *peer {
	source := c.reading.source.peer
	if e.edge == nil && (source == nil || source.welcome == e.from) {
		return source
	}
	request, suits := suitsAnEdge(call)
	if !suits {
		return source
	}
	if source != nil && source.welcome != nil && source.welcome != e.from {
		e.choose(c, source.welcome, request.Streams[0])
	}
	if e.edge == nil {
		return source
	}
	if source != nil && c.due(source.askedAt+2*learnEvery) {
		c.visit(source) // Nothing else would, and it tells of its edges when it is pinged.
	}
	switch p := e.edge; {
	case c.reading.rank(p) == following:
		return p
	case p == call.query.peer && c.reading.rank(p) == outOfTouch && c.due(cmp.Or(source, p).viewAt+viewLife):
		c.visit(cmp.Or(source, p)) // In an election the source has lost the leader too, and could not take the readers of all its edges.
		return p
	case p == call.query.peer && c.reading.rank(p) == outOfTouch && c.reading.rank(source) <= outOfTouch:
		return p
	case c.now >= p.demotedUntil && c.due(p.askedAt+rethinkEvery):
		c.visit(p)
	}
	return source
}

func (e *edgeChoice) choose(c *Caller, welcome *wire.Welcome, stream string) {
	if e.edge, e.from = nil, welcome; len(welcome.Layout.Edges) == 0 {
		return
	}
	hash := fnv.New64a()
	hash.Write([]byte(stream))
	weight := func(edge wire.Member) uint64 { return rand.NewPCG(hash.Sum64(), uint64(edge.ID)).Uint64() }
	chosen := slices.MaxFunc(welcome.Layout.Edges, func(a, b wire.Member) int { return cmp.Compare(weight(a), weight(b)) })
	c.learn(chosen.ID, chosen.Addr)
	if at := slices.IndexFunc(c.peers, func(p *peer) bool { return p.node == chosen.ID }); at >= 0 {
		e.edge, c.peers[at].lower = c.peers[at], true
	}
}
