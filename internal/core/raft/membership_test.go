package raft

import "testing"

func TestARemovalBesideAVoterThatJustWentSilentStopsNothing(t *testing.T) {
	savesAfter := func(silence string) bool {
		c := &cluster{t: t}
		c.run("cluster 3 strict; elect 1; wait 100ms; pause 3; wait " + silence + "; remove 1 2; wait 5s; stand 1; wait 1s")
		before := len(c.committed)
		if c.machine("1").Accepting() {
			c.run("propose 1; wait 1s")
		}
		return len(c.committed) > before
	}
	if !savesAfter("2s") {
		t.Fatal("nothing is saved after a removal beside a voter that was long silent")
	}
	if !savesAfter("50ms") {
		t.Errorf("two of three replicas are up and connected, and save nothing")
	}
}

func TestVotersThatAllReturnWaitForNoLearner(t *testing.T) {
	resumesAfter := func(step string) bool {
		c := &cluster{t: t}
		c.run("cluster 4 strict; elect 1; wait 100ms; " + step + "; wait 1s; kill 1 2 3 4; start 1 2 3 4; wait 2s; stand 1; wait 5s; stand 1; wait 1s")
		return c.machine("1").Accepting()
	}
	if !resumesAfter("propose 1") {
		t.Fatal("the voters do not resume even with no learner")
	}
	if !resumesAfter("add 1 5") {
		t.Errorf("all four voters are back, and wait for a learner that never ran")
	}
}

// 4 would otherwise take the learner for one that never ran, and not wait for it after a power cut.
func TestAFifthVoterWaitsUntilAllFourKnowThatItHasRun(t *testing.T) {
	c := &cluster{t: t}
	c.run("cluster 4 strict; elect 1; wait 100ms; add 1 5; wait 200ms; stall 4; start 5; wait 2s")
	if c.machine("1").log.Membership().IsVoter(5) {
		t.Error("the learner has a vote, and 4 holds no frame that names it")
	}
	if c.run("unstall 4; wait 1s"); !c.machine("1").log.Membership().IsVoter(5) {
		t.Error("the learner never gets its vote")
	}
}

func TestALearnerThatAPowerCutWouldWaitForIsReportedAbsent(t *testing.T) {
	c := &cluster{t: t}
	c.run("cluster 4 strict; elect 1; wait 100ms; stall 4; add 1 5; start 5; wait 1s; kill 5; wait 1s; unstall 4; wait 1s")
	if _, absent := c.machine("1").Wait(); len(absent) != 1 || absent[0] != 5 || c.machine("1").log.Membership().IsVoter(5) {
		t.Errorf("%v are absent", absent)
	}
}
