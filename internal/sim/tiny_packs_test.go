package sim_test

import (
	"testing"

	"tideline/internal/sim"
)

func TestAnErasureInTinyPacksEndsInTenMinutes(t *testing.T) {
	t.Parallel()
	if failed := sim.Run(loadPlan(t, "erasure-in-tiny-packs"), nil).Failure; failed != nil {
		t.Errorf("%s: %s", failed.Check, failed.Evidence)
	}
}
