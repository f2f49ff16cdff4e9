package caller

import (
	"time"

	"tideline/internal/core/wire"
)

// source is the replica or relay that answers this client's reads, unless they name one.
type source struct {
	peer         *peer
	seeking      bool
	since        time.Duration
	heeded       *wire.Welcome // Where the list of relays came from.
	lastLate     *peer         // The node that most recently held up a striped read.
	sparing      bool          // There are relays enough to take all writes,
	sparingReads bool          // and all reads.
	sparingTop   bool          // There are enough even without those at the top of the tree.
	sampled      bool          // There are more than the client is told of.
	onlyGateways bool          // There are gateways enough to take all writes.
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

func (c *Caller) rank(p *peer) rank {
	switch {
	case !c.responsive(p) || !p.view.Reading:
		return useless
	case p.view.Leader == 0 || p.view.Stalled:
		return outOfTouch
	case c.now < p.demotedUntil:
		return demoted
	case p.leads():
		return leading
	case p.view.Behind || c.now < p.slowUntil:
		return behind
	}
	return following
}

// chooseSource stays with a healthy follower, and otherwise looks for something better than what it has.
func (c *Caller) chooseSource() {
	s := &c.source
	if c.rank(s.peer) == following {
		s.seeking = false
		return
	}
	if !s.seeking {
		s.seeking, s.since = true, c.now
	}
	// Taking whoever answers first would crowd every reader onto the one address that they were all given.
	if p := c.favourite(); p != nil && p.view == nil && !c.due(s.since+favouriteFor) {
		c.visit(p)
		return
	}
	best := s.peer
	for _, p := range c.peers {
		if c.rank(p) > c.rank(best) && !(c.sparedReads(p) && c.hopesForRelay()) {
			best = p
		}
	}
	s.peer = best
	switch rank := c.rank(best); {
	case rank == following:
		s.seeking = false
	case s.sampled && rank == outOfTouch && best.node.IsRelay() && !c.due(s.since+crowdsPatience):
	case s.sampled && rank == useless && c.hopesForRelay():
	case rank == useless:
		c.search(c.stepSince(s.since))
	case rank == outOfTouch || c.now-s.since < quickFor:
		c.search(slowStep)
	default:
		c.search(idleStep)
	}
}

// mayBecomeSource reports whether nothing that is known speaks against reading from a node.
func (c *Caller) mayBecomeSource(p *peer) bool {
	failedLately := p.failure != "" && c.now < p.askedAt+demoteFor
	silent := p.asking && c.due(p.silentSince()+suspectAfter)
	avoided := c.now < max(p.demotedUntil, p.slowUntil)
	return !failedLately && !silent && !avoided && !c.sparedReads(p) && !c.saidToLead(p)
}

// preferEarlier moves to the first fit node in this client's order, unless its source comes before that and is as good.
// That is how readers find relays, and how they spread out again over nodes that have recovered. It calls on one node at a
// time, and reading goes on meanwhile.
func (c *Caller) preferEarlier() {
	s := &c.source
	content := c.rank(s.peer) == following && !c.sparedReads(s.peer)
	if s.sampled && (content && !s.peer.far && !s.peer.view.Crowded || c.rank(s.peer) == outOfTouch && !c.due(s.since+crowdsPatience)) {
		return // In a large cluster only crowding spreads readers. There is always an earlier relay to dial.
	}
	for _, p := range c.peers {
		if p == s.peer && content {
			return
		}
		// Without a good source, chooseSource is looking among the replicas, at a pace that suits a cluster in trouble.
		if p == s.peer || !content && !p.node.IsRelay() || !c.mayBecomeSource(p) {
			continue
		}
		fresh := p.view != nil && c.now < p.viewAt+pingWhenStale
		switch {
		case s.sampled && p.link == 0 && c.rank(s.peer) == useless && !c.mayDial():
			c.due(c.now + quickStep)
			return
		case !fresh:
			c.visit(p)
			return
		case c.rank(p) != following:
		case content && c.isLaterThanSource(p):
			p.slowUntil = c.now + c.jittered(demoteFor)
		default:
			s.peer = p
			return
		}
	}
}

// favourite is the first replica in this client's order that is not known to be down or to lead. The present
// source, which is being left, does not count.
func (c *Caller) favourite() *peer {
	for _, p := range c.peers {
		if p != c.source.peer && p.failure == "" && c.now >= p.slowUntil && !c.saidToLead(p) && !c.sparedReads(p) {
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
func (c *Caller) demote(p *peer) {
	p.demotedUntil = c.now + demoteFor
	c.passOver(p)
	if c.source.peer == p {
		c.source.peer = nil
		c.source.seeking = false
	}
}
