package sim_test

import (
	"strings"
	"testing"

	"tideline/internal/sim/plan"
	"tideline/internal/sim/scenario"
	"tideline/internal/sim/sweep"
)

// The links are less than half as fast as in the scenario, so one append needs three seconds to cross them.
func TestAnAppendThatTakesSecondsToSendDeposesNobody(t *testing.T) {
	written, err := scenario.Load("large-append-on-slow-links")
	if err != nil {
		t.Fatal(err)
	}
	slower, err := plan.Parse(strings.Replace(written.String(), "all to 1500000", "all to 700000", 1))
	if err != nil {
		t.Fatal(err)
	}
	mustPass(t, sweep.Options{Last: 4, Plan: slower.WithSeed, Workers: 1})
}
