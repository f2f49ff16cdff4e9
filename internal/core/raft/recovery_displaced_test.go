package raft

import (
	"slices"
	"testing"

	"tideline/internal/core/wire"
)

// resumes lets each of some replicas stand in turn, and reports whether one of them comes to take appends.
func (c *cluster) resumes(names ...string) bool {
	for _, name := range slices.Concat(names, names) {
		c.run("wait 2s; stand " + name + "; wait 1s")
		if c.machine(name).Accepting() {
			return true
		}
	}
	return false
}

// 2 lists a restarted run of 5 in an election that nobody else hears of. The old leader then admits the next run of 5.
func TestALostElectionCastsNoDoubtOnALaterRun(t *testing.T) {
	for _, mode := range []string{"", " strict"} {
		c := &cluster{t: t}
		c.run("cluster 5" + mode + "; elect 1; partition 1 3 4 | 2 5; start 5; wait 200ms; partition 1 3 4")
		c.machine("2").elector.standForElection(c.machine("2").Term()+1, false) // The pre-votes came just before the split.
		c.run("partition 1 3 4 5; start 5; wait 1s; kill 1 4; heal")
		if !c.resumes("3", "5") {
			t.Errorf("%s\nthree sound replicas elect nobody", &c.output)
		}
	}
}

// 2 hears an ended run of 5 just before it stands, lists that run, and dies with the votes of 3 and 4.
func TestALateEnvelopeOfAnEndedRunStallsNoBareMajority(t *testing.T) {
	c := &cluster{t: t}
	c.run("cluster 5; elect 1; partition 1 2 3 4; start 5")
	late := c.machine("5").envelope(2, 0, &wire.PeerStatus{})
	c.run("heal; start 5; wait 1s; kill 1; partition 2 3 4; wait 1s; lose Replicate Heartbeat")
	c.machine("2").Receive(late)
	c.run("stand 2; kill 2; heal; lose")
	if !c.resumes("3", "4", "5") {
		t.Errorf("%s\nthree sound replicas elect nobody", &c.output)
	}
}

func TestALateEnvelopeOfAnEndedRunDeposesNoLeaderOfABareMajority(t *testing.T) {
	c := &cluster{t: t}
	c.run("cluster 3 strict; elect 1; wait 100ms")
	leader := c.machine("1")
	late := c.machine("2").envelope(1, leader.incarnation, &wire.HeartbeatReply{Round: 1})
	c.run("start 2; wait 1s; kill 3; wait 1s")
	leader.inbox = append(leader.inbox, late)
	if c.run("wait 1s"); !leader.Accepting() {
		t.Errorf("%s\nthe leader gave up", &c.output)
	}
}
