package caller

import (
	"time"

	"tideline/internal/core/wire"
)

// A proxy answers every write within five seconds, if only as unknown. When a majority's disks are so slow that a commit takes
// longer, no try through a proxy can succeed, however often it is repeated. Only the leader waits for as long as the commit
// takes. So a client whose proxy gives up for that reason goes to the leader, and stays there until the leader is quick again.

// slowLeader is the least latency that a leader reports while its disks are that slow.
const slowLeader = time.Second

// noteSlowDisks looks at an answer that calls for another try.
func (r *route) noteSlowDisks(result *wire.Result) {
	if result.Code == wire.Unknown && result.CommitTime != 0 {
		r.outlastsProxies = true
	}
}

// patientLeader returns the leader, if writes must go to it and it is answering pings. Otherwise the usual rules apply.
func (r *route) patientLeader() *peer {
	if !r.outlastsProxies || r.peer == nil {
		return nil
	}
	leader := r.peer
	if !leader.leads() {
		leader = r.firstNode(func(p *peer) bool { return p.node != 0 && p.node == r.peer.namedLeader() && r.mayAnswer(p) })
	}
	if leader == nil {
		return nil
	}
	if !r.hasFreshView(leader) {
		r.caller.visit(leader)
	}
	if !leader.leads() || !r.takesWrites(leader) || !r.caller.responsive(leader) {
		return nil
	}
	if leader.view.WriteLatency < slowLeader {
		r.outlastsProxies = !r.hasFreshView(leader) // An old view may be from before the disks became slow.
		return nil
	}
	return leader
}

func (p *peer) namedLeader() wire.NodeID {
	if p.view == nil {
		return 0
	}
	return p.view.Leader
}
