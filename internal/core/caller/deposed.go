package caller

import (
	"time"

	"tideline/internal/core/wire"
)

// Just after an election the proxies still report their long waits for the old leader, while that one reports its last commits. So
// it looks the fastest, although it may have been replaced for its slow link, which a client's writes would now cross twice.

// deposedFor is as long as those reports last.
const deposedFor = time.Second

// reigns is the latest change of leader that this client has heard of.
type reigns struct {
	term            wire.Term
	leader, deposed wire.NodeID
	deposedAt       time.Duration
}

func (c *Caller) noteLeader(pong *wire.Pong) {
	r := &c.reigns
	if pong.Term <= r.term {
		return
	}
	if pong.Leader != r.leader {
		r.deposed, r.deposedAt = r.leader, c.now
		c.pardon(pong.Leader)
	}
	r.term, r.leader = pong.Term, pong.Leader
}

// pardon forgets that a new leader was slow as a proxy. Under a slow leader every node is, and a client that went on avoiding
// them all could come to rest on the very node that was replaced.
func (c *Caller) pardon(leader wire.NodeID) {
	for _, p := range c.peers {
		if p.node == leader {
			p.avoidUntil = min(p.avoidUntil, c.now)
		}
	}
}

// justDeposed reports whether a node has just stopped leading, and its link shows why. It is then no way out of a route that has
// found the new leader.
func (c *Caller) justDeposed(p *peer) bool {
	r := &c.reigns
	if r.deposed == 0 || p.node != r.deposed || c.now >= r.deposedAt+deposedFor {
		return false
	}
	return p.roundTrip > c.route.peer.roundTrip+slowLeaderLink && c.takesWrites(c.route.peer)
}
