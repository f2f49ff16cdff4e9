package raft

import "testing"

// Pulses are how a leader learns of its followers' room. One that hears none seals no writes, though all else reaches it.
func TestALeaderThatCannotLearnOfRoomIsDistrusted(t *testing.T) {
	c := &cluster{t: t}
	c.run("cluster 3; elect 1; wait 100ms")
	leader := c.machine("1")
	leader.config.FileBytes = 1 << 20
	leader.Conditions.Room.Before = 10
	c.run("deafen 1; wait 2s")
	if leader.RoomForWrites() != 0 {
		t.Fatal("the leader knows of room")
	}
	if c.machine("2").trustsLeader() {
		t.Errorf("%s\n2 trusts a leader that can save nothing", &c.output)
	}
}
