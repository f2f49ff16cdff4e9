package raft

import (
	"time"

	"tideline/internal/core/raft/health"
	"tideline/internal/core/wire"
)

// Upstream is the node that this one should send its clients' writes to, or 0 if there is none.
// For a replica that is the leader. For a relay, see relay.Uplink.Upstream.
func (n *Node) Upstream(attempt int, kept wire.NodeID) (wire.NodeID, wire.Incarnation) {
	if uplink := n.tree.Uplink(); uplink != nil {
		return uplink.Upstream(n.KnownLeader(), attempt, kept)
	}
	return n.Leader(), n.leaderRun()
}

// UnheardByLeader reports whether this replica follows a leader which says that nothing from it arrives.
func (n *Node) UnheardByLeader() bool {
	leader := n.Roster.find(n.Leader())
	return leader != nil && !n.config.ID.IsRelay() && leader.peerStatus.Echo != 0 && !leader.peerStatus.HearsYou
}

// KnownLeader is Leader, except that a relay names one even while its own copy of the log lags. Writes do not need that copy.
func (n *Node) KnownLeader() wire.NodeID {
	if uplink := n.tree.Uplink(); uplink != nil && uplink.Reaches(uplink.Source()) {
		return uplink.Beacon().Leader
	}
	return n.Leader()
}

// WriteTime is about how long a write through this node takes when nothing is queued: a round trip to the leader, one from
// there to a majority, and a sync. It comes from the peer statuses, so it is known even while there are no writes.
func (n *Node) WriteTime() time.Duration {
	switch role := n.role.(type) {
	case *copier:
		return role.uplink.Beacon().WriteTime
	case *leader:
		return n.judge.baseline.RoundTrip + n.judge.baseline.Sync
	}
	return 2*n.judge.baseline.RoundTrip + n.judge.baseline.Sync
}

// LeadersBacklog is how long the leader says that writes are queueing there.
func (n *Node) LeadersBacklog() time.Duration {
	if leader := n.Roster.find(n.Leader()); leader != nil && leader.peerStatus.Leads {
		return time.Duration(leader.peerStatus.Backlog)
	}
	return 0
}

// Baseline is what it has lately taken this replica to get a write onto a majority.
func (n *Node) Baseline() health.Baseline { return n.judge.baseline }

// MayFeed reports whether this node might take the frames in an envelope. No other Replicate may wait for its bundles,
// since it would hold up those of the true leader or source.
func (n *Node) MayFeed(envelope *wire.Envelope) bool {
	forThisRun := envelope.ToIncarnation == n.config.Incarnation && !envelope.Founding.Contradicts(n.Founding())
	if n.config.ID.IsRelay() {
		return forThisRun && envelope.From == n.Source()
	}
	return forThisRun && !envelope.From.IsRelay() && envelope.Term >= n.hard.Term
}
