package sim_test

import (
	"strings"
	"testing"

	"tideline/internal/knownbug"
	"tideline/internal/sim/plan"
	"tideline/internal/sim/scenario"
	"tideline/internal/sim/sweep"
)

// The checker excuses this loss, since promise 5 leaves no other choice. It breaks promise 1 all the same.
func TestAWholeMachineRolledBackWithNoWitnessLosesNothing(t *testing.T) {
	bug := knownbug.Expect(t, "L13")
	if losesEntries(t, "unwinnable", 1) {
		bug.Errorf("acknowledged entries were lost")
	}
}

// W35: the only follower in reach answers a reverted leader first, and its answer counts only after a later commit.
func TestAStaleReadIsExcusedThoughItsConfirmationCountedLate(t *testing.T) {
	const seed = 500161
	mustPass(t, sweep.Options{First: seed, Last: seed, Plan: plan.DrawMistakes, Workers: 1})
}

func losesEntries(t *testing.T, name string, seeds uint64) bool {
	written, err := scenario.Load(name)
	if err != nil {
		t.Fatal(err)
	}
	report := sweep.Run(t.Context(), sweep.Options{First: 1, Last: seeds, Plan: written.WithSeed, Workers: 1})
	var text strings.Builder
	report.Write(&text)
	if !report.Passed() {
		t.Fatal(text.String())
	}
	return strings.Contains(text.String(), "ENTRIES LOST")
}
