package raft

import (
	"testing"

	"tideline/internal/core/wire"
)

// Boot numbers have no order, so a late envelope makes the roster go back to the leader's earlier run. Writes that were
// addressed to that run would be dropped.
func TestUpstreamIgnoresTheLeadersEarlierRun(t *testing.T) {
	c := &cluster{t: t}
	c.command("cluster", []string{"3"})
	leader, follower := c.machine("1"), c.machine("2")
	earlierBoot := leader.config.Boot
	c.start(leader)
	c.settle()
	c.command("elect", []string{"1"})

	follower.Receive(&wire.Envelope{
		From: leader.id, FromBoot: earlierBoot, To: follower.id, Standing: wire.Unproven, Body: &wire.Pulse{},
	})

	id, boot := follower.Upstream(0, 0)
	if id != leader.id || boot != leader.config.Boot {
		t.Errorf("writes go to run %d of n%d, but run %d of n%d leads", boot, id, leader.config.Boot, leader.id)
	}
}
