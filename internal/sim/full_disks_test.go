package sim_test

import (
	"testing"

	"tideline/internal/check/knownbug"
	"tideline/internal/sim"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/plan"
	"tideline/internal/sim/scenario"
)

// staysFull runs a scenario of a deletion on full disks. Only a failure to take the append that follows it is the known bug.
func staysFull(t *testing.T, bug *knownbug.Bug, written *plan.Plan, seeds []uint64) {
	t.Helper()
	for _, seed := range seeds {
		switch got := sim.Run(written.WithSeed(seed), nil); {
		case got.Failure == nil:
		case got.Failure.Check == failure.Expected && written.Steps[got.Step].String() == "expect an append within 20s":
			bug.Errorf("under seed %d nothing was saved for 20 s after the deletion", seed)
			return
		default:
			t.Errorf("seed %d ended at step %d with %v", seed, got.Step, got.Failure)
		}
	}
}

func loadScenario(t *testing.T, name string) *plan.Plan {
	t.Helper()
	written, err := scenario.Load(name)
	if err != nil {
		t.Fatal(err)
	}
	return written
}

// The scenarios have one slow writer. The usual three leave more live entries than the reserve holds.
func TestADeletionFreesFullDisksBesideThreeBusyWriters(t *testing.T) {
	t.Parallel()
	bug := knownbug.Sometimes(t, "room-2")
	usual, err := plan.Parse("")
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"deletion-on-full-disks", "deletion-on-full-disks-with-an-archive"} {
		written := loadScenario(t, name)
		written.Traffic.Writers, written.Traffic.Pause = usual.Traffic.Writers, usual.Traffic.Pause
		staysFull(t, bug, written, firstSeedsAnd(10, 10))
	}
}

// Under this seed one disk takes on frames that it has no room for, and its vote waits behind them.
func TestARebootedReplicaCountsBesideADiskThatFilledInABurst(t *testing.T) {
	t.Parallel()
	staysFull(t, knownbug.Sometimes(t, "room-6"), loadScenario(t, "deletion-on-full-disks-and-an-election"), []uint64{85})
}
