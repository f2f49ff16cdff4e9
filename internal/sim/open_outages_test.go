package sim_test

import (
	"strings"
	"testing"

	"tideline/internal/knownbug"
	"tideline/internal/sim"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/plan"
)

// missesLastStep runs a plan under its first few seeds. Only a failure of this check at the last step is the known bug.
// Which seeds show it moves with every change to the core, so its callers use knownbug.Sometimes.
func missesLastStep(t *testing.T, bug *knownbug.Bug, seeds uint64, check failure.Check, script string) {
	t.Helper()
	written, err := plan.Parse(script)
	if err != nil {
		t.Fatal(err)
	}
	if testing.Short() {
		seeds = 1
	}
	missed := 0
	for seed := range seeds {
		switch got := sim.Run(written.WithSeed(seed), nil); {
		case got.Failure == nil:
		case got.Failure.Check == check && got.Step == len(written.Steps)-1:
			missed++
		default:
			t.Errorf("seed %d ended at step %d with %v", seed, got.Step, got.Failure)
		}
	}
	if missed > 0 {
		bug.Errorf("%d of %d seeds missed %q", missed, seeds, script[strings.LastIndex(script, "\n")+1:])
	}
}

// The disks could save far more than is offered. But their delay holds the client's window at its least.
func TestANewAppendDoesNotWaitLongBehindItsClientsBacklog(t *testing.T) {
	t.Parallel()
	missesLastStep(t, knownbug.Sometimes(t, "H7"), 2, failure.Expected, `
set as in production
set writers 0
set readers 0
set producers 1
set entries-a-second 200
set entries-per-append 1
set entry-bytes 1000
expect 1 appends
slow the disk of all by 300ms
wait 6s
expect 100 percent of appends to take at most 5s`)
}

// Small writes are served in the order that they came, so a client with one append waits behind the backlog of others.
// The limits are tiny, so that a few writers are an overload.
func TestALightWriterIsServedDuringAnOverload(t *testing.T) {
	t.Parallel()
	missesLastStep(t, knownbug.Sometimes(t, "H7"), 6, failure.Expected, `
set readers 0
set writers 8
set burst 8
set value-bytes 570
set frame-bytes 844
set uncommitted-bytes 8192
expect 1 appends
slow the disk of all by 150ms
wait 3s
expect 5 appends`)
}
