package sim_test

import (
	"testing"

	"tideline/internal/check/knownbug"
	"tideline/internal/sim"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/plan"
)

// The sweep's leeway is for what happens under one seed in hundreds. It must not come to hide what is common.
func TestSeedsSeldomNeedAnyLeeway(t *testing.T) {
	t.Parallel()
	const seeds, allowed = 24, 1
	for name, draw := range map[string]func(uint64) *plan.Plan{"rescues": plan.DrawRescues, "all faults": plan.Draw} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			failed := 0
			for _, seed := range firstSeedsAnd(seeds, 0) {
				if got := sim.RunWith(draw(seed), nil, sim.Leeway{}); got.Failure != nil {
					failed++
					t.Logf("seed %d: %v", seed, got.Failure)
				}
			}
			if failed > allowed {
				t.Errorf("%d of %d seeds fail with no leeway", failed, seeds)
			}
		})
	}
}

func TestSlackExcusesALateAppendButNotAnEndlessWait(t *testing.T) {
	t.Parallel()
	for fault, isOnlyLate := range map[string]bool{"freeze all for 7s": true, "freeze all for 20s": false} {
		written, err := plan.Parse("expect 1 appends\n" + fault + "\nexpect 1 appends")
		if err != nil {
			t.Fatal(err)
		}
		if sim.Run(written, nil).Failure == nil {
			t.Errorf("%q missed no deadline", fault)
		}
		if got := runWithSlack(written, 2); (got.Failure == nil) != isOnlyLate {
			t.Errorf("with slack, %q ended with %v", fault, got.Failure)
		}
	}
}

// Distant drawn plans have room for 16 IDs. With fewer than there are clients, a new one can expire before its first use.
func TestAppendsGoOnBetweenDistantSitesWithRoomForFewIDs(t *testing.T) {
	t.Parallel()
	bug := knownbug.Sometimes(t, "E23")
	drawn := plan.DrawRescues(81)
	drawn.Replica.Limits.IssuedClients = 4
	switch got := sim.Run(drawn, nil); {
	case drawn.Distance == 0:
		t.Error("this seed no longer draws distant sites")
	case got.Failure == nil:
	case got.Failure.Check == failure.Steady:
		bug.Errorf("seed 81 missed %q", drawn.Steps[got.Step])
		requireNearMiss(t, drawn, got.Step)
	default:
		t.Errorf("it ended at step %d with %v", got.Step, got.Failure)
	}
}
