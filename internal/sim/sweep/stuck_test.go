package sweep

import (
	"sync/atomic"
	"testing"
	"time"

	"tideline/internal/sim"
	"tideline/internal/sim/failure"
)

func TestARunThatWaitsForAProcessorIsNotStuck(t *testing.T) {
	const limit = 2 * time.Second
	outcome := within(limit, func() *sim.Outcome {
		time.Sleep(limit + limit/4)
		return &sim.Outcome{}
	})
	if outcome.Failure != nil {
		t.Fatal(outcome.Failure)
	}
}

func TestARunThatLoopsIsStuck(t *testing.T) {
	var isOver atomic.Bool
	defer isOver.Store(true)
	outcome := within(20*time.Millisecond, func() *sim.Outcome {
		for !isOver.Load() {
			continue
		}
		return &sim.Outcome{}
	})
	if outcome.Failure == nil || outcome.Failure.Check != failure.Ends {
		t.Fatalf("it ended with %v", outcome.Failure)
	}
}
