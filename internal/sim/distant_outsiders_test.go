package sim_test

import (
	"fmt"
	"testing"

	"tideline/internal/core/base/notice"
	"tideline/internal/sim"
	"tideline/internal/sim/plan"
	"tideline/internal/sim/sweep"
)

// The sites are 150 ms apart. The two outsiders have the best logs and are slower still, so one of them wins late.
// They serve nobody.
func distantOutsiders(t *testing.T, delay string) *plan.Plan {
	t.Helper()
	written, err := plan.Parse(fmt.Sprintf(`
set strict-recovery false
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

// See journal/bugs/overload/H7-a-slow-outsider-wins.md for how many seeds fail without each rule.
func TestAppendsResumeBetweenDistantSitesThoughASlowOutsiderWins(t *testing.T) {
	t.Parallel()
	options := sweep.Options{Last: 199, Plan: distantOutsiders(t, "400ms").WithSeed, Workers: 1}
	if testing.Short() {
		options.Last = 0
	}
	mustPass(t, options)
}

// passesThoughTwoLeadInTurn also requires that under some seed both outsiders led, and were deposed.
func passesThoughTwoLeadInTurn(t *testing.T, written *plan.Plan, seeds []uint64) {
	t.Helper()
	isStaged := testing.Short()
	for _, seed := range seeds {
		got := sim.Run(written.WithSeed(seed), nil)
		if got.Failure != nil {
			t.Errorf("seed %d ended at step %d with %v", seed, got.Step, got.Failure)
		}
		isStaged = isStaged || got.Notices[notice.LeaderStuck] >= 2
	}
	if !isStaged {
		t.Error("under no seed did both outsiders lead")
	}
}

// These outsiders are too near to be taken for distant, so each gets a term and its full patience.
func TestAppendsResumeThoughTwoOutsidersLeadInTurn(t *testing.T) {
	t.Parallel()
	passesThoughTwoLeadInTurn(t, distantOutsiders(t, "80ms"), firstSeedsAnd(300, 439))
}

// The outsiders look as sound as the rest until they lead, and the client needs a new ID and reaches only a gateway.
func TestAppendsResumeThroughAGatewayThoughTwoOutsidersLeadInTurn(t *testing.T) {
	t.Parallel()
	written, err := plan.Parse(outsidersBehindAGateway)
	if err != nil {
		t.Fatal(err)
	}
	passesThoughTwoLeadInTurn(t, written, firstSeedsAnd(30, 0))
}

const outsidersBehindAGateway = `
set strict-recovery false
set gateway true
set distance 75ms
set writers 1
set readers 0
wait 2s
hand over to 1
wait 1s
crash 3,4,5
wait 400ms
cut power to 1,2,9001
wait 500ms
rescue a majority without 1,2 behind 9001
start 1,2
drop Forwarded from 1,2
expect appends to resume`
