package raft

import "testing"

// 4 and 5 have heard nothing from the reverted machine since its snapshot.
func TestTheArchiveGivesAwayARevertThatNoPeerCan(t *testing.T) {
	for role, name := range map[string]string{"a follower": "3", "the leader": "1"} {
		t.Run(role, func(t *testing.T) {
			eachClock(t, func(t *testing.T, leaps bool) {
				c := &cluster{t: t}
				revert := c.snapshot("cluster 5 strict archive; elect 1; wait 100ms; partition 1 2 3", name)
				c.run("propose 1; wait 200ms; kill 1 2 3; wait 1s")
				revert(leaps)
				if c.run("heal; wait 1s; stand 4; wait 1s"); c.machine("4").Accepting() {
					t.Fatalf("%s\na log without a committed frame was elected", &c.output)
				}
				c.requireRebuilt(name)
			})
		})
	}
}

func TestAnElectionWaitsForTheArchiveOnlyBriefly(t *testing.T) {
	c := &cluster{t: t}
	c.run("cluster 3 strict archive; elect 1; wait 200ms; partition 1 2; wait 1s; kill 1; wait 1s")
	c.archiveHangs = true
	if c.run("heal; stand 2; wait 200ms"); c.machine("2").Accepting() {
		t.Fatal("a peer that was back from a silence elected it before the archive had answered")
	}
	if c.run("wait 200ms; stand 2; wait 100ms"); !c.machine("2").Accepting() {
		t.Errorf("%s\nan archive that hangs holds up the election", &c.output)
	}
}

func TestAnOrdinaryFailoverDoesNotWaitForTheArchive(t *testing.T) {
	c := &cluster{t: t}
	c.run("cluster 3 strict archive; elect 1; wait 200ms; start 3; wait 1s; kill 1; wait 400ms")
	c.archiveHangs = true
	if c.run("stand 2; wait 20ms"); !c.machine("2").Accepting() {
		t.Errorf("%s\nnobody leads", &c.output)
	}
}
