package caller

import (
	"time"

	"tideline/internal/wire"
)

// source is the replica or relay that answers this client's reads, unless they name one.
type source struct {
	peer    *peer
	seeking bool
	since   time.Duration
	heeded  *wire.Welcome // Where the list of relays came from.
	sparing bool          // There are relays enough to leave the replicas alone.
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
	case p.view.Leader == 0:
		return outOfTouch
	case c.now < p.demotedUntil:
		return demoted
	case p.leads():
		return leading
	case p.view.Behind:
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
		if c.rank(p) > c.rank(best) && !(c.spared(p) && c.hopesForRelay()) {
			best = p
		}
	}
	s.peer = best
	switch rank := c.rank(best); {
	case rank == following:
		s.seeking = false
	case rank == useless:
		c.search(c.stepSince(s.since))
	case rank == outOfTouch || c.now-s.since < quickFor:
		c.search(slowStep)
	default:
		c.search(idleStep)
	}
}

// favourite is the first replica in this client's order that is not known to be down or to lead. The present
// source, which is being left, does not count.
func (c *Caller) favourite() *peer {
	for _, p := range c.peers {
		if p != c.source.peer && p.failure == "" && !c.saidToLead(p) && !c.spared(p) {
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
		c.source = source{sparing: c.source.sparing}
	}
}
