package raft

import "testing"

// Three machines are founded under the ID of a cluster that is running, and list only each other. They cannot know of it.
func TestFoundersThatListNoRealMemberDrawAnotherIdentity(t *testing.T) {
	c := &cluster{t: t, forked: true, leapPerBoot: 100}
	c.run("cluster 3; elect 1; newcomers 4 5 6; wait 2s; stand 4; wait 200ms")
	if first, second := c.machine("1").Founding(), c.machine("4").Founding(); !first.Contradicts(second) {
		t.Errorf("the logs were founded as %d and %d", first, second)
	}
}
