package sim_test

import (
	"testing"

	"tideline/internal/check/knownbug"
	"tideline/internal/sim"
	"tideline/internal/sim/failure"
)

// replayFailure runs a shrunken plan. A change to the core may reshuffle it, so its callers use knownbug.Sometimes.
func replayFailure(t *testing.T, bug *knownbug.Bug, name string, known failure.Check) {
	switch got := sim.Run(loadPlan(t, name), nil); {
	case got.Failure == nil:
	case got.Failure.Check == known:
		bug.Errorf("step %d broke %q", got.Step, known)
	default:
		t.Errorf("it ended at step %d with %v", got.Step, got.Failure)
	}
}

func TestAReadFromATimeIsRightAfterARevert(t *testing.T) {
	replayFailure(t, knownbug.Sometimes(t, "seeds-1"), "read-from-a-time-after-a-revert", failure.RightAnswer)
}

func TestASoundMajorityKeepsItsLeaderAfterARescue(t *testing.T) {
	replayFailure(t, knownbug.Sometimes(t, "seeds-3"), "election-in-a-sound-majority", failure.Steady)
}
