package sim_test

import (
	"strings"
	"testing"

	"tideline/internal/check/knownbug"
	"tideline/internal/sim"
	"tideline/internal/sim/failure"
)

func TestAnErasureInTinyPacksEndsInTenMinutes(t *testing.T) {
	t.Parallel()
	bug := knownbug.Sometimes(t, "seeds-9")
	got := sim.Run(loadPlan(t, "erasure-in-tiny-packs"), nil)
	if failed := got.Failure; failed != nil && failed.Check == failure.ErasedForGood && strings.Contains(failed.Evidence, "has not ended") {
		bug.Errorf("an erasure has not ended after ten minutes")
	} else if failed != nil {
		t.Errorf("%s: %s", failed.Check, failed.Evidence)
	}
}
