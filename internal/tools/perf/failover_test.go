//go:build !race

package perf_test

import (
	"fmt"
	"testing"

	"tideline/internal/tools/bench/score"
)

// The pauses are the worst client's, and include the leader's return. The limits leave the rest of each target to real machines.
func TestTheLeadersFailuresAreBrief(t *testing.T) {
	t.Parallel()
	const load = `
seconds = 8
warmup_seconds = 1
streams = { count = 2 }
producers = [{ count = 20, rate = 1000, sizes = [[100, 1]] }]
consumers = [{ count = 5, streams = 1 }]
faults = [{ at_s = 1, %[1]s }, { at_s = 5.03, %[1]s }]
`
	for fault, longest := range map[string]score.Milliseconds{
		"do = 'handover'":             25,
		"do = 'kill', for_s = 1.5":    75,
		"do = 'pause', for_s = 1.5":   620,
		"do = 'isolate', for_s = 1.5": 620,
	} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			result := passes(t, options(t, parse(t, fmt.Sprintf(load, fault)), 0, "rack", "disk.sync_ms=0.5"))
			for _, f := range result.Faults {
				within(t, "the producers' pause", f.ProducerPause, 1, longest)
				within(t, "the consumers' pause", f.ConsumerPause, 1, longest)
				within(t, "the time until the p99 is normal", f.NormalAfter, 0, 700)
			}
			if result.ElectionsWithoutFault > 0 {
				t.Errorf("there were %d other elections", result.ElectionsWithoutFault)
			}
		})
	}
}

// A hypervisor or one lost packet can hold a leader up for this long.
func TestALeaderThatStallsBrieflyKeepsItsPlace(t *testing.T) {
	t.Parallel()
	const stall = `
seconds = 3
warmup_seconds = 1
producers = [{ count = 20, rate = 1000, sizes = [[100, 1]] }]
faults = [{ at_s = 1, do = 'pause', for_s = 0.38 }]
`
	result := passes(t, options(t, parse(t, stall), 0, "rack"))
	within(t, "the share of the time for which it led", result.Replicas[result.Faults[0].Replicas[0]-1].Led, 0.98, 1.02)
}

func TestALeaderHandsOverBeforeItsSlowDiskHoldsUpWrites(t *testing.T) {
	t.Parallel()
	const load = `
seconds = 1.5
warmup_seconds = 0.8
producers = [{ count = 20, rate = 20000, sizes = [[8000, 1]] }]
faults = [{ at_s = 0.3, do = 'slow_disk', target = '%s', fsync_ms = 400, for_s = 1.1 }]
`
	result := passes(t, options(t, parse(t, fmt.Sprintf(load, "leader")), 0, "rack"))
	within(t, "the producers' pause", result.Faults[0].ProducerPause, 0, 50)
	result = passes(t, options(t, parse(t, fmt.Sprintf(load, "all")), 0, "rack"))
	for _, replica := range result.Replicas {
		if replica.Led > 0 {
			within(t, "with every disk slow, the leader's share of the time", replica.Led, 0.95, 1.05)
		}
	}
}
