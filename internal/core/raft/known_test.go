package raft

import (
	"slices"
	"strings"
	"testing"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/wire"
)

// passesOverALateHolder has 2 miss the commit, and its frames never arrive. The others cannot tell it from a broken replica with
// a frame that nobody else had.
func passesOverALateHolder(t *testing.T, mode string) bool {
	c := &cluster{t: t, forked: true}
	c.run(strings.Replace(missedCommit, "cluster 5", "cluster 5 "+mode, 1))
	saved := c.committed[1]
	c.run("lose Loan; start 2; rollback 3; wait 2s; stand 3; wait 5s; stand 3; wait 200ms")
	return c.machine("3").Accepting() && !c.machine("3").log.Passes(saved.LogID())
}

func TestAHolderThatCannotDeliverInTimeLosesNothing(t *testing.T) {
	if passesOverALateHolder(t, "strict") {
		t.Error("the others resumed without a committed frame while its holder was in touch")
	}
}

func TestWithoutStrictRecoveryAHolderCanComeTooLate(t *testing.T) {
	limit := knownbug.Limit(t)
	if passesOverALateHolder(t, "") {
		limit.Errorf("the others resumed without a committed frame while its holder was in touch")
	}
}

// No trace of the frame is left anywhere, so this is a power cut at the moment of the images.
func TestAFrameWhoseHoldersAreAllRolledBackIsLost(t *testing.T) {
	limit := knownbug.Limit(t)
	c := &cluster{t: t, forked: true}
	c.run("cluster 3 strict; elect 1; wait 100ms; partition 1 2; image 1 2; propose 1; kill 1 2 3; heal")
	saved := c.committed[1]
	c.run("rollback 1 2; start 3; wait 2s; stand 3; wait 200ms")
	if n3 := c.machine("3"); n3.Accepting() && !n3.log.Passes(saved.LogID()) {
		limit.Errorf("the cluster resumed without a committed frame")
	}
}

// 4 and 5 take the places of 2 and 3. Those are then started from old images, beside an old image of 1, out of reach of 4 and 5.
func TestOldMachinesOfAWholeEarlierMembershipForkTheLog(t *testing.T) {
	limit, bug := knownbug.Limit(t), knownbug.Expect(t, "C7") // It cannot be ruled out, but could be narrowed.
	c := &cluster{t: t, forked: true}
	c.run("cluster 3 strict; elect 1; wait 100ms; image 1 2 3")
	c.run("add 1 4 2; start 4; wait 1s; add 1 5 3; start 5; wait 1s; propose 1; wait 100ms")
	if voters := c.machine("4").log.Membership().Voters(); !slices.Equal(voters, []wire.NodeID{1, 4, 5}) {
		t.Fatalf("%s\nthe voters are %v", &c.output, voters)
	}
	c.run("partition 1 2 3 | 4 5; rollback 1 2 3; wait 2s; stand 1; stand 4; wait 1s")
	if c.machine("1").Accepting() && c.machine("4").Accepting() {
		limit.Errorf("two logs accept appends")
		bug.Errorf("two replaced replicas helped to elect a second leader")
	}
}

// The old 3 restarts, and helps to elect 1. Only 2 could tell the new 3 of that, and it restarts before it has a frame of that term.
func TestAReplacedMachineThatRestartsForksNoLogThoughAVoterRestartsToo(t *testing.T) {
	c := &cluster{t: t, forked: true}
	c.run("cluster 3; elect 1; partition 1 2; replace 3; partition 1 2 3; wait 200ms")
	c.run("partition 1 2 old3 | 3; start 1 old3; lose Replicate Heartbeat; wait 1s; stand 1")
	c.run("partition 1 old3 | 2 3; lose; wait 500ms")
	if c.machine("1").Role() == wire.Leader {
		c.run("propose 1")
	}
	c.run("start 2; wait 4s; stand 2; wait 1s")
	if c.machine("1").Accepting() && c.machine("2").Accepting() {
		t.Errorf("two logs accept appends")
	}
}
