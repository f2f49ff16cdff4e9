package raft

import "testing"

// Replica 1 hears only 2 and 3, and neither has yet had time to distrust it.
func TestALeaderStepsDownThoughProbesComeBetweenTwoMembersMalformedWrites(t *testing.T) {
	c := &cluster{t: t}
	c.run("cluster 5; elect 1; wait 100ms; partition 1 2 3; wait 1s")
	first := c.machine("1")
	first.WritesUnreadable(2)
	c.run("wait 100ms")
	if _, leads := first.role.(*leader); !leads {
		t.Fatalf("%s\none member's malformed writes have deposed the leader", &c.output)
	}
	first.WritesUnreadable(3)
	c.run("wait 10ms")
	if _, leads := first.role.(*leader); leads {
		t.Errorf("%s\nit leads on, though it can read no majority's writes", &c.output)
	}
}
