package raft

import (
	"testing"

	"tideline/internal/core/wire"
)

// TestNoFormerClusterCanReturn tries every sequence of changes that needs no word from the operator, with the voters that
// leave all dead. In none may the cluster come to tolerate more harmed disks than it did when a voter was removed, or
// as many as it had founders.
func TestNoFormerClusterCanReturn(t *testing.T) {
	const depth = 7
	for founders := 1; founders <= 5; founders++ {
		var membership wire.Membership
		for id := range wire.NodeID(founders) {
			membership = membership.With(wire.Member{ID: id + 1})
		}
		exploreChanges(t, membership, founders-1, depth)
	}
}

// exploreChanges is given the most harmed disks that the memberships so far are sure to survive.
func exploreChanges(t *testing.T, present wire.Membership, survives, depth int) {
	tolerated := tolerance(len(present.Seats()))
	if tolerated > survives {
		t.Fatalf("%+v must survive %d harmed disks, and a former membership survives only %d", present, tolerated, survives)
	}
	if depth == 0 {
		return
	}
	ask := func(next wire.Membership, survives int) {
		if !outgrowsFormerCluster(next, false) {
			exploreChanges(t, next, survives, depth-1)
		}
	}
	afterRemoval := min(survives, tolerated)
	voters := present.Voters()
	fresh := wire.NodeID(len(present.Members) + len(present.Removed) + 1)
	ask(present.With(wire.Member{ID: fresh, Learner: true}), survives)
	ask(present.With(wire.Member{ID: fresh, Learner: true, Replaces: voters[0]}), survives)
	if len(voters) > 1 {
		ask(present.Without(voters[0]), afterRemoval)
	}

	// The leader promotes learners, and the operator removes them, without that check.
	for _, member := range present.Members {
		if !member.Learner {
			continue
		}
		exploreChanges(t, present.Without(member.ID), survives, depth-1)
		promoted := present.With(wire.Member{ID: member.ID})
		if present.IsVoter(member.Replaces) {
			exploreChanges(t, promoted.Without(member.Replaces), afterRemoval, depth-1)
		} else {
			exploreChanges(t, promoted, survives, depth-1)
		}
	}
}

func TestDeadMachinesAreReplacedWithoutTheOperatorsWord(t *testing.T) {
	for _, size := range []wire.NodeID{3, 5} {
		used := wire.Membership{Removed: []wire.NodeID{20, 21}}
		for id := range size {
			used = used.With(wire.Member{ID: id + 1})
		}
		replacingOne := used.With(wire.Member{ID: 10, Learner: true, Replaces: 1})
		for name, asked := range map[string]wire.Membership{
			"replacing one":        replacingOne,
			"replacing two":        replacingOne.With(wire.Member{ID: 11, Learner: true, Replaces: 2}),
			"removing one":         used.Without(1),
			"removing, and adding": used.Without(1).With(wire.Member{ID: 10, Learner: true}),
		} {
			if outgrowsFormerCluster(asked, false) {
				t.Errorf("%s, in a cluster of %d, is refused", name, size)
			}
		}
	}
}
