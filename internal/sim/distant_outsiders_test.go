package sim_test

import (
	"fmt"
	"testing"

	"tideline/internal/sim/plan"
	"tideline/internal/sim/sweep"
)

// The sites are 150 ms apart. The two outsiders have the best logs and are slower still, so one of them wins late.
// They serve nobody.
func distantOutsiders(t *testing.T, delay string) *plan.Plan {
	t.Helper()
	written, err := plan.Parse(fmt.Sprintf(`
set distance 75ms
set writers 1
set readers 0
expect 1 appends
hand over to 1
expect 1 to be leader
expect all to be proven
crash 3,4,5
wait 300ms
cut power to 1,2
wait 500ms
rescue a majority without 1,2
start 1,2
delay 1,2 by %s
drop Forwarded from 1,2
expect appends to resume`, delay))
	if err != nil {
		t.Fatal(err)
	}
	return written
}

// See journal/H7-a-slow-outsider-wins.md for how many seeds fail without each rule.
func TestAppendsResumeBetweenDistantSitesThoughASlowOutsiderWins(t *testing.T) {
	t.Parallel()
	for delay, seeds := range map[string]uint64{"400ms": 200, "80ms": 100} {
		if testing.Short() {
			seeds = 1
		}
		t.Run(delay, func(t *testing.T) {
			mustPass(t, sweep.Options{Last: seeds - 1, Plan: distantOutsiders(t, delay).WithSeed, Workers: 1})
		})
	}
}
