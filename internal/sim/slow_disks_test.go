package sim_test

import (
	"testing"

	"tideline/internal/sim/plan"
	"tideline/internal/sim/sweep"
)

// The disks could save far more than is offered. Their delay once held the client's window at its least.
func TestANewAppendDoesNotWaitLongBehindItsClientsBacklog(t *testing.T) {
	t.Parallel()
	written, err := plan.Parse(`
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
	if err != nil {
		t.Fatal(err)
	}
	options := sweep.Options{Last: 1, Plan: written.WithSeed, Workers: 1}
	if testing.Short() {
		options.Last = 0
	}
	mustPass(t, options)
}
