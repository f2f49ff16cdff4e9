package caller

import (
	"time"

	"tideline/internal/core/wire"
)

// Just after an election the proxies still report their long waits for the old leader, while that one reports its last commits. So
// it looks the fastest, although it may have been replaced for its slow link, which a client's writes would now cross twice.

// deposedFor is as long as those reports last.
const deposedFor = time.Second

// leaderChange is the latest change of leader that this client has heard of.
type leaderChange struct {
	term            wire.Term
	leader, deposed wire.NodeID
	deposedAt       time.Duration
	unvisited       bool // The client should go to the new leader at once, and has yet to.
}

func (r *route) noteLeader(pong *wire.Pong) {
	last := &r.leaderChange
	if pong.Term <= last.term {
		return
	}
	if pong.Leader != last.leader {
		last.deposed, last.deposedAt = last.leader, r.now
		r.pardon(pong.Leader)
		// After a handover the clients that have yet to dial the new leader do so one by one, within rethinkEvery.
		last.unvisited = r.busy && !r.flowing() || r.caller.connectedTo(pong.Leader) != nil
		r.standby.reviewAt = 0
	}
	last.term, last.leader = pong.Term, pong.Leader
}

// newLeader returns the leader whose election has just ended an outage, once it answers. The client may have come to rest on a
// proxy meanwhile, and so have all the others. Their backlogs would cost every node far more that way.
func (r *route) newLeader() *peer {
	last := &r.leaderChange
	if r.useProxy || last.deposed == 0 || r.now >= last.deposedAt+deposedFor || r.peer != nil && r.peer.node == last.leader {
		last.unvisited = false
	}
	if !last.unvisited {
		return nil
	}
	if leader := r.caller.reach(last.leader); r.takesWrites(leader) && !r.avoids(leader) {
		return leader
	}
	return nil
}

// pardon forgets that a new leader was slow as a proxy. Under a slow leader every node is, and a client that went on avoiding
// them all could come to rest on the very node that was replaced.
func (r *route) pardon(leader wire.NodeID) {
	for _, p := range r.caller.peers {
		if p.node == leader {
			p.avoidUntil = min(p.avoidUntil, r.now)
		}
	}
}

// justDeposed reports whether a node has just stopped leading, and its link shows why. It is then no way out of a route that has
// found the new leader.
func (r *route) justDeposed(p *peer) bool {
	last := &r.leaderChange
	if last.deposed == 0 || p.node != last.deposed || r.now >= last.deposedAt+deposedFor {
		return false
	}
	return p.roundTrip > r.peer.roundTrip+slowLeaderLink && r.takesWrites(r.peer)
}
