//go:build !race

package perf_test

import (
	"fmt"
	"testing"
)

const saturating = "seconds = 4\nwarmup_seconds = 2\nproducers = [{ count = 20, in_flight = 25 }]\n"

// Every machine is as slow as the leader, so no election could help.
func TestALoadThatFillsTheLeadersThreadDeposesNobody(t *testing.T) {
	t.Parallel()
	for _, cost := range []int{100, 200, 400} {
		for seed := range uint64(4) {
			run := options(t, parse(t, saturating), 0, "rack", fmt.Sprint("processor.order_us=", cost))
			run.Seed = seed + 1
			if elections := passes(t, run).ElectionsWithoutFault; elections > 0 {
				t.Errorf("at %d µs an append, seed %d had %d elections", cost, run.Seed, elections)
			}
		}
	}
}

func TestALeaderThatIsStarvedUnderSuchALoadIsStillReplaced(t *testing.T) {
	t.Parallel()
	const starved = saturating + "faults = [{ at_s = 0.5, target = 'leader', do = 'slow_cpu', cpu_percent = 25 }]\n"
	for _, cost := range []int{1, 20, 100} {
		result := passes(t, options(t, parse(t, starved), 0, "rack", fmt.Sprint("processor.order_us=", cost)))
		if led := 4*result.Replicas[result.Faults[0].Replicas[0]-1].Led - 0.5; led > 2.5 {
			t.Errorf("at %d µs an append, the starved machine went on leading for %.1f s", cost, led)
		}
	}
}
