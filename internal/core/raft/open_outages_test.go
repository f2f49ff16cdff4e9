package raft

import (
	"errors"
	"testing"

	"tideline/internal/check/knownbug"
)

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

// No other replica has the frame, so it could have been committed only if two more disks were bad.
func TestFourIntactVotersResumeBesideALostDiskThatAloneHadAFrame(t *testing.T) {
	bug, c := knownbug.Expect(t, "L21"), &cluster{t: t}
	c.run("cluster 5 strict; elect 1; wait 100ms; partition 1; propose 1; kill 1 2 3 4 5; heal; wipe 1; start 2 3 4 5")
	if c.run("wait 2s; stand 2; wait 5s; stand 2; wait 1s"); !c.machine("2").Accepting() {
		bug.Errorf("every voter has been connected for 8 s, four are intact, and they take no append")
		if c.run("vouch 2 3 4 5; stand 2; wait 1s"); !c.machine("2").Accepting() {
			t.Error("nor do they on the operator's word")
		}
	}
}

func TestARefusedRemovalsRollCallServesNoOther(t *testing.T) {
	leadsAfter := func(interval string) bool {
		c := &cluster{t: t}
		c.run("cluster 3 strict; elect 1; wait 100ms; pause 3; remove 1 2; wait 400ms; remove 1 2; resume 3; wait " + interval +
			"; propose 1; wait 50ms; pause 3; wait 50ms; remove 1 2; wait 5s")
		return c.machine("1").Accepting()
	}
	if !leadsAfter("5s") {
		t.Fatal("the log stops even if the removals are far apart")
	}
	if !leadsAfter("200ms") {
		t.Error("two of three replicas are up and connected, and save nothing")
	}
}

func TestAnAbandonedRemovalsRollCallServesNoOther(t *testing.T) {
	leadsAfter := func(interval string) bool {
		c := &cluster{t: t}
		c.run("cluster 3 strict; elect 1; wait 100ms")
		if err := c.machine("1").RemoveMember(2, false, 1000); !errors.Is(err, errRollCall) { // Its caller never asks again.
			t.Fatalf("the first try gave %v", err)
		}
		c.run("wait " + interval + "; propose 1; wait 50ms; pause 3; wait 50ms; remove 1 2; wait 5s")
		return c.machine("1").Accepting()
	}
	if !leadsAfter("5s") {
		t.Fatal("the log stops even if the removals are far apart")
	}
	if !leadsAfter("200ms") {
		t.Error("two of three replicas are up and connected, and save nothing")
	}
}
