package sim_test

import (
	"fmt"
	"testing"

	"tideline/internal/check/audit"
	"tideline/internal/check/knownbug"
	"tideline/internal/sim"
	"tideline/internal/sim/failure"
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

// See journal/H7-a-slow-outsider-wins.md for how many seeds fail without each rule.
func TestAppendsResumeBetweenDistantSitesThoughASlowOutsiderWins(t *testing.T) {
	t.Parallel()
	options := sweep.Options{Last: 199, Plan: distantOutsiders(t, "400ms").WithSeed, Workers: 1}
	if testing.Short() {
		options.Last = 0
	}
	mustPass(t, options)
}

// These outsiders are too near to be taken for distant, so each gets a term and its full patience. That misses promise 5 in
// about 1 seed of 1,000. It was 30 when the first could then win again.
func TestAppendsResumeThoughTwoOutsidersLeadInTurn(t *testing.T) {
	t.Parallel()
	bug := knownbug.Sometimes(t, "H7")
	written, seeds, missed := distantOutsiders(t, "80ms"), firstSeedsAnd(300, 439), 0
	for _, seed := range seeds {
		switch got := sim.Run(written.WithSeed(seed), nil); {
		case got.Failure == nil:
		case got.Failure.Check == failure.Check(audit.Resumes) && got.Step == len(written.Steps)-1:
			missed++
		default:
			t.Errorf("seed %d ended at step %d with %v", seed, got.Step, got.Failure)
		}
	}
	if missed > 4 {
		t.Errorf("%d of %d seeds missed promise 5, which is far more than is known", missed, len(seeds))
	} else if missed > 0 {
		bug.Errorf("%d of %d seeds missed promise 5", missed, len(seeds))
	}
}

// The outsiders look as sound as the rest until they lead, and the client needs a new ID and reaches only a gateway.
// About one seed in four misses promise 5.
func TestAppendsResumeThroughAGatewayThoughTwoOutsidersLeadInTurn(t *testing.T) {
	t.Parallel()
	missesLastStep(t, knownbug.Sometimes(t, "H31"), 30, failure.Check(audit.Resumes), outsidersBehindAGateway)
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
