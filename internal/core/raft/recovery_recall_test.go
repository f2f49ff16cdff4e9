package raft

import (
	"testing"
	"time"

	"tideline/internal/check/knownbug"
)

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

// withDeposedLeader has 1 miss an election and a commit by 2 and 3. 2 is reverted to before both, and then meets only 1.
// An archive has yet to answer.
func withDeposedLeader(t *testing.T, archive string, leaps bool) *cluster {
	c := &cluster{t: t}
	revert := c.snapshot("cluster 3 strict "+archive+"; elect 1; wait 100ms; pause 1; partition 2 3; wait 500ms", "2")
	c.run("stand 3; wait 100ms; propose 3; wait 200ms; kill 3")
	c.machine("1").startAt += 800 * time.Millisecond // Its clock has stood still, so it does not step down.
	revert(leaps)
	c.archiveHangs = true
	c.run("heal; resume 1")
	return c
}

func TestARevertedFollowerHelpsNoDeposedLeaderBesideAnArchive(t *testing.T) {
	for _, request := range []string{"read", "propose"} {
		t.Run(request, func(t *testing.T) {
			eachClock(t, func(t *testing.T, leaps bool) {
				c := withDeposedLeader(t, "archive", leaps)
				c.run(request + " 1") // The cluster fails at a stale read, or a second frame at a committed place.
				for range 28 {
					c.run("wait 10ms")
					c.machine("1").Recall.Finish(c.archived[1])
				}
				c.machine("2").Recall.Finish(c.archived[2])
				c.run("wait 100ms")
				c.requireRebuilt("2")
			})
		})
	}
}

// To those that take part, each of these is a pause of the reverted machine. See journal/bugs/recovery/revert-1-stale-reads.md.
func TestAMachineRevertedWithItsMemoryAndNoWitnessCanGiveAStaleRead(t *testing.T) {
	for role, stage := range map[string]func(*testing.T) *cluster{
		"a follower": func(t *testing.T) *cluster { return withDeposedLeader(t, "", false) },
		"the leader": func(t *testing.T) *cluster {
			c := &cluster{t: t}
			revert := c.snapshot("cluster 3 strict; elect 1; wait 100ms; partition 1 2", "1")
			c.run("propose 1; wait 200ms; kill 2")
			revert(false)
			c.run("heal")
			return c
		},
	} {
		t.Run(role, func(t *testing.T) {
			limit, bug := knownbug.Limit(t), knownbug.Expect(t, "revert-1")
			c := stage(t)
			leader := c.machine("1")
			ticket := leader.BeginRead()
			if c.run("wait 200ms"); leader.ReadsReady() >= ticket && frameCount(leader.log.Commit().End) < len(c.committed) {
				limit.Errorf("the read lacks a committed frame")
				bug.Errorf("a linearizable read lacks a frame that was committed before it began")
			}
		})
	}
}
