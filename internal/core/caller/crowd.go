package caller

import (
	"slices"
	"time"
)

// This file chooses a source in a large cluster, where a hundred thousand readers may meet the same trouble at the same moment.
// If each then searched as in source.go, their dials would overload the relays and depose the leader, and so keep the trouble
// going. So a reader dials less often the more it has had to, and seldom calls on a replica. See journal/decisions/reads/a-crowd-in-trouble.md.

const (
	// The rest after a dial doubles from firstDialRest. One doubling is forgiven every dialMemory.
	firstDialRest, dialMemory = 50 * time.Millisecond, 6 * time.Second
	// replicaRestPerNode, times the size of the cluster, is the longest that a searching reader leaves the replicas alone.
	// So they hear from about as many in a cluster of any size.
	replicaRestPerNode = 50 * time.Millisecond
)

// crowd is the state of that restraint.
type crowd struct {
	nodes          int // The relays and edges that the client has been told of.
	sources, edges dialRation
	edgeDials      int // Since the source was last known to follow the leader.
	replicasAt     time.Duration
}

type dialRation struct {
	doublings          int
	nextAt, forgivenAt time.Duration
}

func (r *readSide) inCrowd() bool {
	const fewNodes = 32
	return r.source.sparingReads && (r.source.sampled || r.crowd.nodes > fewNodes)
}

// callOn visits a node, unless that takes a dial for which it is too soon.
func (r *readSide) callOn(p *peer) {
	ration, mostDoublings := &r.crowd.sources, 9
	if p.node.IsEdge() {
		ration, mostDoublings = &r.crowd.edges, 6 // There are many more of those.
	}
	if p.link != 0 || !r.inCrowd() {
		r.caller.visit(p)
		return
	}
	// When the source and several of its edges have all failed, more of them are unlikely to help. The next source will name its own.
	isBlind := p.node.IsEdge() && r.rank(r.source.peer) <= outOfTouch
	if isBlind && r.crowd.edgeDials >= mostEdgesPassed || !r.due(ration.nextAt) {
		return
	}
	if r.caller.visit(p); p.link == 0 {
		return
	}
	if p.node.IsEdge() {
		r.crowd.edgeDials++
	}
	forgiven := (r.now - ration.forgivenAt) / dialMemory
	ration.doublings, ration.forgivenAt = max(ration.doublings-int(forgiven), 0), ration.forgivenAt+forgiven*dialMemory
	ration.nextAt = r.now + r.caller.jittered(firstDialRest<<ration.doublings)/2
	ration.doublings = min(ration.doublings+1, mostDoublings)
}

// suitsCrowd lets a reader stay at a crowded relay that has edges. It will soon be back at one, and every relay may be as crowded.
func (r *readSide) suitsCrowd(p *peer) bool {
	return r.rank(p) == following && !r.sparedReads(p) && (!p.view.Crowded || !r.needsSource())
}

// needsSource is false while all that the client wants is reads that edges serve.
func (r *readSide) needsSource() bool {
	return slices.ContainsFunc(r.caller.queries, func(call *Call) bool { return call.query.edge.isUnused() })
}

// hasFallenBack reports whether a read has run out of edges, and waits for the source's first answer. They may all have gone together.
func (r *readSide) hasFallenBack() bool {
	return slices.ContainsFunc(r.caller.queries, func(call *Call) bool { return call.query.peer == r.source.peer && !call.query.open })
}

func (r *readSide) restReplicas() {
	r.crowd.replicasAt = r.now + quickFor + time.Duration(r.caller.random.Int64N(int64(r.crowd.nodes)*int64(replicaRestPerNode)))
}

// chooseInCrowd keeps the source, however poor, until a better one has answered.
func (r *readSide) chooseInCrowd() {
	s := &r.source
	if r.rank(s.peer) > outOfTouch && !s.peer.asking {
		r.crowd.edgeDials = 0
	}
	mayBeSlow := s.peer != nil && s.peer.asking && !s.seeking && !r.needsSource() && !r.hasFallenBack()
	if r.suitsCrowd(s.peer) && !s.peer.far || mayBeSlow {
		s.seeking = false
		return
	}
	if !s.seeking || r.crowd.replicasAt == 0 {
		s.seeking, s.since = true, r.now
		r.restReplicas()
	}
	for _, p := range r.caller.peers {
		if r.improvesOnSource(p) {
			s.peer = p
		}
	}
	mayBeElection := r.rank(s.peer) == outOfTouch && s.peer.node.IsRelay()
	if next := r.nextInCrowd(); next != nil && (!mayBeElection || r.due(s.since+crowdsPatience)) {
		if r.callOn(next); !next.asking {
			return
		}
		r.due(next.silentSince() + suspectAfter) // For the alarm. If this one is silent too, nothing else would wake the reader in time.
		if !next.node.IsRelay() {
			r.restReplicas()
		}
	}
}

func (r *readSide) improvesOnSource(p *peer) bool {
	source := r.source.peer
	switch {
	case p == source || p.view == nil || p.node.IsGateway() || r.now >= p.viewAt+pingWhenStale:
		return false
	case r.suitsCrowd(p):
		return !r.suitsCrowd(source) || source.far && !p.far
	}
	return r.rank(p) > r.rank(source) && !(r.sparedReads(p) && r.hopesForRelay())
}

// nextInCrowd is the node to call on, or nil while the last may yet answer.
func (r *readSide) nextInCrowd() (next *peer) {
	source := r.source.peer
	isAwaited := func(p *peer) bool {
		return p != source && !p.node.IsGateway() && p.asking && !r.due(p.silentSince()+suspectAfter)
	}
	if slices.ContainsFunc(r.caller.peers, isAwaited) {
		return nil
	}
	triesReplica := r.rank(source) != following && r.due(r.crowd.replicasAt)
	for _, p := range r.caller.peers {
		switch {
		case p == source || p.asking:
		case triesReplica && !p.node.IsRelay():
			if next == nil || next.node.IsRelay() || p.triedAt() < next.triedAt() {
				next = p
			}
		case next != nil && (!next.node.IsRelay() || next.askedAt < max(r.source.since, p.askedAt)): // Each gets a turn before any has two.
		case !r.sparedReads(p) && !(p.far && r.suitsCrowd(source)) && r.due(max(p.askedAt+demoteFor, p.slowUntil)):
			next = p
		}
	}
	return next
}
