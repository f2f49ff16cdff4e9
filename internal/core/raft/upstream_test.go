package raft

import (
	"testing"

	"tideline/internal/core/wire"
)

// Incarnation numbers have no order, so a late envelope makes the roster go back to the leader's earlier run. Writes that were
// addressed to that run would be dropped.
func TestUpstreamIgnoresTheLeadersEarlierRun(t *testing.T) {
	c := &cluster{t: t}
	c.command("cluster", []string{"3"})
	leader, follower := c.machine("1"), c.machine("2")
	earlierBoot := leader.config.Incarnation
	c.start(leader)
	c.settle()
	c.command("elect", []string{"1"})

	follower.Receive(&wire.Envelope{
		From: leader.id, FromIncarnation: earlierBoot, To: follower.id, Standing: wire.Unproven, Body: &wire.PeerStatus{},
	})

	id, incarnation := follower.Upstream(0, 0)
	if id != leader.id || incarnation != leader.config.Incarnation {
		t.Errorf("writes go to run %d of n%d, but run %d of n%d leads", incarnation, id, leader.config.Incarnation, leader.id)
	}
}
