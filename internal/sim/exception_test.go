package sim_test

import (
	"strings"
	"testing"

	"tideline/internal/knownbug"
	"tideline/internal/sim/scenario"
	"tideline/internal/sim/sweep"
)

// The checker excuses this loss, since promise 5 leaves no other choice. It breaks promise 1 all the same.
func TestAWholeMachineRolledBackWithNoWitnessLosesNothing(t *testing.T) {
	bug := knownbug.Expect(t, "L13")
	written, err := scenario.Load("unwinnable")
	if err != nil {
		t.Fatal(err)
	}
	report := sweep.Run(t.Context(), sweep.Options{First: 1, Last: 1, Plan: written.WithSeed, Workers: 1})
	var text strings.Builder
	report.Write(&text)
	if !report.Passed() {
		t.Fatal(text.String())
	}
	if strings.Contains(text.String(), "ENTRIES LOST") {
		bug.Errorf("acknowledged entries were lost")
	}
}
