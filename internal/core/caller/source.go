package caller

import (
	"time"

	"tideline/internal/core/wire"
)

// readSide is a Caller's choice of the nodes to read from.
type readSide struct {
	*clock
	config *Config
	caller *Caller

	source source
	crowd  crowd
	lag    lagWatch
}

// source is the replica or relay that answers this client's reads, unless they name one.
type source struct {
	peer           *peer
	seeking        bool
	since          time.Duration
	heeded         *wire.Welcome // Where the list of relays came from.
	heededAt       time.Duration // When a source's list was last taken.
	lastLate       *peer         // The node that most recently held up a striped read.
	sparing        bool          // There are relays enough to take all writes,
	sparingReads   bool          // and all reads.
	sparingStripes bool          // That is so even without the edges, which take no stripes.
	sparingTop     bool          // There are enough even without those at the top of the tree.
	sampled        bool          // There are more than the client is told of.
	onlyGateways   bool          // There are gateways enough to take all writes.
}

// rank is how good a replica is to read from.
type rank uint8

const (
	useless    rank = iota
	outOfTouch      // Its copy is right, but may be falling behind.
	demoted         // It turned a read away not long ago.
	leading         // It has better things to do.
	behind          // Not last, or the readers of a follower that load has slowed would all turn to the leader.
	following
)

func (r *readSide) rank(p *peer) rank {
	switch {
	case !r.caller.responsive(p) || !p.view.Reading:
		return useless
	case p.view.Leader == 0 || p.view.Stalled:
		return outOfTouch
	case p.leads() && (p.view.Term < r.caller.latestTerm() || p != r.source.peer && r.now-p.heardAt > viewLife):
		return outOfTouch // When its followers lose it, their readers must not turn to it on its old word.
	case r.now < p.demotedUntil:
		return demoted
	case p.leads():
		return leading
	case p.view.Behind || r.now < p.slowUntil:
		return behind
	}
	return following
}

func (r *readSide) reviseSource() {
	if r.inCrowd() {
		r.chooseInCrowd()
	} else {
		r.chooseSource()
	}
	if r.heedSource(); !r.inCrowd() {
		r.preferEarlier()
	}
	if r.needsSource() {
		r.watchLag()
	}
}

// chooseSource stays with a healthy follower, and otherwise looks for something better than what it has.
func (r *readSide) chooseSource() {
	s := &r.source
	if r.rank(s.peer) == following {
		s.seeking = false
		return
	}
	if !s.seeking {
		s.seeking, s.since = true, r.now
	}
	// Taking whoever answers first would crowd every reader onto the one address that they were all given.
	if p := r.favourite(); p != nil && p.view == nil && !r.due(s.since+favouriteFor) {
		r.caller.visit(p)
		return
	}
	// A source that has become the leader still serves in time. The former leader may be the first to answer, and be far behind.
	best, least := s.peer, useless
	if r.rank(best) == leading && !r.due(s.since+quickFor) {
		least = behind
	}
	for _, p := range r.caller.peers {
		if r.rank(p) > max(r.rank(best), least) && !(r.sparedReads(p) && r.hopesForRelay()) {
			best = p
		}
	}
	s.peer = best
	switch rank := r.rank(best); {
	case rank == following:
		s.seeking = false
	case rank == useless:
		r.caller.search(r.caller.stepSince(s.since))
	case rank == outOfTouch || r.now-s.since < quickFor:
		r.caller.search(slowStep)
	default:
		r.caller.search(idleStep)
	}
}

// mayBecomeSource reports whether nothing that is known speaks against reading from a node.
func (r *readSide) mayBecomeSource(p *peer) bool { return !r.sparedReads(p) && r.mayServe(p) }

func (r *readSide) mayServe(p *peer) bool {
	failedLately := p.failure != "" && r.now < p.askedAt+demoteFor
	silent := p.asking && r.due(p.silentSince()+suspectAfter)
	avoided := r.now < max(p.demotedUntil, p.slowUntil)
	return !failedLately && !silent && !avoided && !r.caller.saidToLead(p)
}

// preferEarlier moves to the first fit node in this client's order, unless its source comes before that and is as good.
// That is how readers find relays, and how they spread out again over nodes that have recovered. It calls on one node at a
// time, and reading goes on meanwhile.
func (r *readSide) preferEarlier() {
	s := &r.source
	content := r.rank(s.peer) == following && !r.sparedReads(s.peer)
	for _, p := range r.caller.peers {
		if p == s.peer && content {
			return
		}
		// Without a good source, chooseSource is looking among the replicas, at a pace that suits a cluster in trouble.
		if p == s.peer || !content && !p.node.IsRelay() || !r.mayBecomeSource(p) {
			continue
		}
		fresh := p.view != nil && r.now < p.viewAt+pingWhenStale
		switch {
		case !fresh:
			r.caller.visit(p)
			return
		case r.rank(p) != following:
		case content && r.isLaterThanSource(p):
			p.slowUntil = r.now + r.caller.jittered(demoteFor)
		default:
			s.peer = p
			return
		}
	}
}

// favourite is the first replica in this client's order that is not known to be down, to be behind or to lead. The present
// source, which is being left, does not count.
func (r *readSide) favourite() *peer {
	for _, p := range r.caller.peers {
		isBehind := p.view != nil && p.view.Behind
		if p != r.source.peer && !isBehind && p.failure == "" && r.now >= p.slowUntil && !r.caller.saidToLead(p) && !r.sparedReads(p) {
			return p
		}
	}
	return nil
}

func (c *Caller) saidToLead(p *peer) bool {
	for _, witness := range c.peers {
		if p.node != 0 && witness.view != nil && witness.view.Leader == p.node {
			return true
		}
	}
	return false
}

// demote sends readers elsewhere for a while, if there is anywhere else.
func (r *readSide) demote(p *peer) {
	p.demotedUntil = r.now + demoteFor
	r.caller.passOver(p)
	if r.source.peer == p {
		r.source.peer = nil
		r.source.seeking = false
	}
}
