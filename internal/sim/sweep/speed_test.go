package sweep

import (
	"testing"

	"tideline/internal/sim/plan"
)

// BenchmarkSeeds is for profiles of the simulator. Run it with -cpu 1, as a worker runs.
func BenchmarkSeeds(b *testing.B) {
	for name, draw := range map[string]func(uint64) *plan.Plan{"plain": plan.Draw, "kafka": plan.DrawWithKafka} {
		b.Run(name, func(b *testing.B) {
			defer TuneCollector(draw(1), 1)()
			for seed := uint64(1); b.Loop(); seed++ {
				if outcome := runOne(draw(seed), nil); outcome.Failure != nil {
					b.Fatalf("seed %d: %v", seed, outcome.Failure)
				}
			}
		})
	}
}
