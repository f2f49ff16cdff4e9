package raft

import (
	"slices"
	"time"

	"tideline/internal/core/raft/health"
	"tideline/internal/core/wire"
)

// Upstream is the node that this one should send its clients' writes to, or 0 if there is none.
//
// For a replica that is the leader. A relay may be unable to reach a leader that serves the majority well, so it has
// other choices: any follower will take its writes and forward them. Each increase of attempt moves on to the next.
//
// Each move loses the writes in flight. So it stays with kept, the last choice of the same attempt, while that is fit. Otherwise a
// follower that came and went would shift the others' places each time.
func (n *Node) Upstream(attempt int, kept wire.NodeID) (wire.NodeID, wire.Boot) {
	r, isRelay := n.role.(*relay)
	if !isRelay {
		return n.Leader(), n.leaderBoot()
	}
	leader := n.KnownLeader()
	reachesLeader := n.Reaches(leader)
	if reachesLeader && attempt == 0 {
		return leader, n.find(leader).boot
	}
	var choices []wire.NodeID
	for _, follower := range r.fitReplicas() {
		if follower != leader {
			choices = append(choices, follower)
		}
	}
	if reachesLeader {
		choices = append(choices, leader) // Last, so that a link to it that comes and goes does not change the others' places.
	}
	if len(choices) == 0 {
		return 0, 0
	}
	if !slices.Contains(choices, kept) {
		kept = choices[max(attempt-1, 0)%len(choices)]
	}
	chosen := n.find(kept)
	return chosen.id, chosen.boot
}

// UnheardByLeader reports whether this replica follows a leader which says that nothing from it arrives.
func (n *Node) UnheardByLeader() bool {
	leader := n.find(n.Leader())
	return leader != nil && !n.config.ID.IsRelay() && leader.pulse.Echo != 0 && !leader.pulse.HearsYou
}

// KnownLeader is Leader, except that a relay names one even while its own copy of the log lags. Writes do not need that copy.
func (n *Node) KnownLeader() wire.NodeID {
	if r, isRelay := n.role.(*relay); isRelay && n.Reaches(r.source) {
		return r.beacon.Leader
	}
	return n.Leader()
}

// WriteTime is about how long a write through this node takes when nothing is queued: a round trip to the leader, one from
// there to a majority, and a sync. It comes from the pulses, so it is known even while there are no writes.
func (n *Node) WriteTime() time.Duration {
	switch role := n.role.(type) {
	case *relay:
		return role.beacon.WriteTime
	case *leader:
		return n.baseline.RoundTrip + n.baseline.Sync
	}
	return 2*n.baseline.RoundTrip + n.baseline.Sync
}

// Baseline is what it has lately taken this replica to get a write onto a majority.
func (n *Node) Baseline() health.Baseline { return n.baseline }

// Reaches reports whether messages have lately passed both ways between this node and another.
func (n *Node) Reaches(id wire.NodeID) bool {
	p := n.find(id)
	return p != nil && n.inTouch(p)
}

// MayFeed reports whether this node might take the frames in an envelope. No other Replicate may wait for its bundles,
// since it would hold up those of the true leader or source.
func (n *Node) MayFeed(envelope *wire.Envelope) bool {
	forThisRun := envelope.ToBoot == n.config.Boot && !envelope.Founding.Contradicts(n.Founding())
	if n.config.ID.IsRelay() {
		return forThisRun && envelope.From == n.Source()
	}
	return forThisRun && !envelope.From.IsRelay() && envelope.Term >= n.hard.Term
}
