package raft

import (
	"testing"
	"time"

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

// Each move gives up all the writes in flight.
func TestARelayKeepsItsUpstreamWhileAnotherFollowerComesAndGoes(t *testing.T) {
	c := &cluster{t: t}
	c.command("cluster", []string{"5"})
	n := c.machine("1").Node
	r := &relay{Node: n, sourcing: sourcing{prospects: map[wire.NodeID]prospect{}}}
	n.role = r
	for _, id := range []wire.NodeID{2, 3, 4} {
		n.enrol(id).touchUntil = n.now + time.Hour
		r.prospects[id] = prospect{leader: 5}
	}
	const attempt = 2
	first, _ := n.Upstream(attempt, 0)
	delete(r.prospects, 2)
	if next, _ := n.Upstream(attempt, first); first != 3 || next != first {
		t.Errorf("writes went to %d, and to %d once 2 was gone", first, next)
	}
	delete(r.prospects, first)
	if next, _ := n.Upstream(attempt, first); next != 4 {
		t.Errorf("writes go to %d, though only 4 is fit", next)
	}
}
