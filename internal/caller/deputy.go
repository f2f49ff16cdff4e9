package caller

import "tideline/internal/wire"

// A leader pays for every packet, so thousands of clients that each send one append at a time wear it out long before
// their bytes would. It then advises them to go round: each picks a follower as its deputy, and the deputies pass the
// writes on, many to a packet.
//
// A deputy is only a convenience. At the first sign of trouble the client goes back to looking for the leader, and takes
// another deputy only when a saved write brings that advice again.

// steerByDeputy reports whether a deputy is in charge of the route, and if so whether tries may be sent now.
func (c *Caller) steerByDeputy() (open, inCharge bool) {
	r := &c.route
	if !r.deputed {
		p := c.findDeputy()
		if p == nil || r.tries.len() > 0 {
			return false, p != nil // Tries that went by different ways could overtake each other.
		}
		r.peer, r.forward, r.deputed = p, true, true
	}
	p, stalled := r.peer, c.due(r.progressAt+stallAfter)
	if stalled {
		c.watch(p)
	}
	switch {
	case !c.responsive(p) || stalled && p.view.Leader == 0 || c.due(r.progressAt+deputyPatience):
		c.demote(p)
		c.loseRoute()
		return false, false
	case p.view.Term != r.term && r.tries.len() > 0:
		c.giveUpTries() // They went to a leader that is no more.
	}
	if r.advice == wire.GoRound && !p.leads() {
		return true, true
	}
	if r.tries.len() == 0 {
		r.peer, r.forward, r.deputed = nil, false, false
	}
	return false, r.deputed
}

// findDeputy returns the first replica in this client's order, once that has vouched for the leader in use. If that is
// the leader itself there is none, so the leader keeps its share of the clients.
func (c *Caller) findDeputy() *peer {
	r := &c.route
	if r.advice != wire.GoRound || c.config.Tethered || c.config.Unnumbered || r.peer == nil || !r.peer.leads() ||
		r.full != nil || c.due(r.progressAt+stallAfter) {
		return nil
	}
	for _, p := range c.peers {
		switch {
		case p.node == r.peer.node:
			return nil
		case p.node == 0 || p.node.IsRelay() || c.now < p.demotedUntil:
		case p.failure != "" && c.now < p.askedAt+demoteFor:
		case p.asking && c.due(p.askedAt+suspectAfter):
		case p.view == nil || p.asking || c.now > p.heardAt+pingWhenStale:
			c.visit(p)
			return nil
		case p.namesLeaderOf(r.peer.view.Term):
			return p
		}
	}
	return nil
}
