package caller

import (
	"slices"
	"time"
)

// This file chooses a source in a large cluster, where a hundred thousand readers may meet the same trouble at the same moment.
// If each then searched as in source.go, their dials would overload the relays and depose the leader, and so keep the trouble
// going. So a reader dials less often the more it has had to, and seldom calls on a replica. See journal/a-crowd-in-trouble.md.

const (
	// The rest after a dial doubles from firstDialRest. One doubling is forgiven every dialMemory, which is the lasting rate.
	firstDialRest, dialMemory = 50 * time.Millisecond, 5 * time.Second
	// replicaRestPerNode, times the size of the cluster, is the longest that a searching reader leaves the replicas alone.
	// So they hear from about as many in a cluster of any size.
	replicaRestPerNode = 50 * time.Millisecond
)

// crowd is the state of that restraint.
type crowd struct {
	nodes              int // The relays and edges that the client has been told of.
	dials              int
	dialAt, forgivenAt time.Duration
	replicasAt         time.Duration
}

func (r *readSide) inCrowd() bool {
	const fewNodes = 32
	return r.source.sparingReads && (r.source.sampled || r.crowd.nodes > fewNodes)
}

// callOn visits a node, unless that takes a dial for which it is too soon.
func (r *readSide) callOn(p *peer) {
	c := &r.crowd
	if p.link != 0 || !r.inCrowd() {
		r.caller.visit(p)
		return
	}
	if !r.due(c.dialAt) {
		return
	}
	if r.caller.visit(p); p.link == 0 {
		return
	}
	forgiven := (r.now - c.forgivenAt) / dialMemory
	c.dials, c.forgivenAt = max(c.dials-int(forgiven), 0), c.forgivenAt+forgiven*dialMemory
	c.dialAt = r.now + r.caller.jittered(firstDialRest<<c.dials)/2
	c.dials++
}

func (r *readSide) suitsCrowd(p *peer) bool {
	return r.rank(p) == following && !r.sparedReads(p) && !p.view.Crowded
}

func (r *readSide) restReplicas() {
	r.crowd.replicasAt = r.now + quickFor + time.Duration(r.caller.random.Int64N(int64(r.crowd.nodes)*int64(replicaRestPerNode)))
}

// chooseInCrowd keeps the source, however poor, until a better one has answered.
func (r *readSide) chooseInCrowd() {
	s := &r.source
	if r.suitsCrowd(s.peer) && !s.peer.far {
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
		if r.callOn(next); next.asking && !next.node.IsRelay() {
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
		case next == nil && !r.sparedReads(p) && !(p.far && r.suitsCrowd(source)) && r.due(max(p.askedAt+demoteFor, p.slowUntil)):
			next = p
		}
	}
	return next
}
