package replica_test

import (
	"testing"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

func TestTwoRemovalsCannotEachRestOnTheOthersCopy(t *testing.T) {
	t.Parallel()
	c := newTrio(t, disk.NewArchive(1))
	c.restart(0, 1, 2)
	c.grow(1)
	var followers []wire.NodeID
	var leader wire.NodeID
	for _, member := range c.Members {
		if status := member.Status(); status.Role == wire.Leader {
			leader = status.Node
		} else {
			followers = append(followers, status.Node)
		}
	}
	first, second := followers[0], followers[1]
	expect := func(want wire.Code, remove, witness wire.NodeID) {
		t.Helper()
		code := wire.Busy
		for try := 0; try < 100 && code == wire.Busy; try++ {
			check(t, c.Wait(10*time.Millisecond))
			results, err := c.Write(&wire.MemberRequest{Remove: remove, Witness: witness})
			check(t, err)
			code = results[0].Code
		}
		if code != want {
			t.Fatalf("removing %d by the copy of %d gives %v, not %v", remove, witness, code, want)
		}
	}
	expect(wire.ConditionFailed, first, first)
	c.Members = append(c.Members[:first-1:first-1], c.Members[first:]...)
	expect(wire.OK, first, second)
	expect(wire.ConditionFailed, second, first)
	expect(wire.OK, first, first) // What is done needs no witness.
	expect(wire.OK, second, leader)
}
