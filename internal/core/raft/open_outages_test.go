package raft

import (
	"testing"

	"tideline/internal/check/knownbug"
)

func TestARemovalBesideAVoterThatJustWentSilentStopsNothing(t *testing.T) {
	bug := knownbug.Expect(t, "t-core-1")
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
		bug.Errorf("two of three replicas are up and connected, and save nothing")
	}
}

func TestVotersThatAllReturnWaitForNoLearner(t *testing.T) {
	bug := knownbug.Expect(t, "t-core-2")
	resumesAfter := func(step string) bool {
		c := &cluster{t: t}
		c.run("cluster 4 strict; elect 1; wait 100ms; " + step + "; wait 1s; kill 1 2 3 4; start 1 2 3 4; wait 2s; stand 1; wait 5s; stand 1; wait 1s")
		return c.machine("1").Accepting()
	}
	if !resumesAfter("propose 1") {
		t.Fatal("the voters do not resume even with no learner")
	}
	if !resumesAfter("add 1 5") {
		bug.Errorf("all four voters are back, and wait for a learner that never ran")
	}
}

func TestAConnectedMajorityResumesAfterAPowerCut(t *testing.T) {
	bug, c := knownbug.Expect(t, "P144"), &cluster{t: t}
	c.run("cluster 5 strict; elect 1; propose 1; wait 1s; kill 1 2 3 4 5; start 1 2 3 4; wait 2s; stand 1; wait 5s; stand 1; wait 1s")
	if !c.machine("1").Accepting() {
		bug.Errorf("four of five voters have been connected for 8 s, and take no append")
		if c.run("start 5; wait 2s; stand 1; wait 1s"); !c.machine("1").Accepting() {
			t.Error("nor do all five")
		}
	}
}
