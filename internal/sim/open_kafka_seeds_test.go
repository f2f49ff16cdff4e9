package sim_test

import (
	"testing"

	"tideline/internal/check/knownbug"
	"tideline/internal/sim"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/plan"
)

// replaysKafkaSeed runs one of the Makefile's OPEN_KAFKA_SEEDS.
func replaysKafkaSeed(t *testing.T, bug *knownbug.Bug, seed uint64, check failure.Check) {
	t.Helper()
	if failed := sim.Run(plan.DrawWithKafka(seed), nil).Failure; failed != nil && failed.Check == check {
		bug.Errorf("seed %d breaks the promise that %s", seed, check)
	} else if failed != nil {
		t.Errorf("%s: %s", failed.Check, failed.Evidence)
	}
}

func TestAnErasureLeavesNoBytesInALaterSegment(t *testing.T) {
	t.Parallel()
	replaysKafkaSeed(t, knownbug.Expect(t, "seeds-1728"), 1728, failure.ErasedForGood)
}

func TestASoundMajorityStaysSteadyWithKafkaClients(t *testing.T) {
	t.Parallel()
	replaysKafkaSeed(t, knownbug.Expect(t, "seeds-2787"), 2787, failure.Steady)
}
