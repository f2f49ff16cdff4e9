package sim_test

import (
	"testing"

	"tideline/internal/sim"
	"tideline/internal/sim/plan"
)

// BenchmarkSeeds measures how many events one core simulates.
func BenchmarkSeeds(b *testing.B) {
	var seed, events uint64
	for b.Loop() {
		seed++
		events += sim.Run(plan.Draw(seed), nil).Events
	}
	b.ReportMetric(float64(events)/b.Elapsed().Seconds(), "events/s")
	b.ReportMetric(float64(events)/float64(seed), "events/seed")
}
