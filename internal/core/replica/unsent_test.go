package replica_test

import (
	"testing"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/storage/upkeep"
)

// excessBeside is by how much a leader's frames pass their bound, when its links hold some that have left the cache.
func excessBeside(t *testing.T, unsent int) int {
	const usual, unsettled = upkeep.CacheStretch * crampedSegment, crampedSegment / 4
	cached, stateBytes := cachedBeside(t, 0, unsent)
	return cached + unsent - (usual + 4*stateBytes + unsettled)
}

func TestFramesThatWaitForSlowPeersCountTowardsTheBound(t *testing.T) {
	t.Parallel()
	if excess := excessBeside(t, (upkeep.CacheStretch-1)*crampedSegment); excess > 0 {
		t.Errorf("the leader kept %d bytes too many", excess)
	}
}

func TestFramesThatWaitForManySlowPeersAreBounded(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "H65")
	const window = crampedSegment / 4 // As with the defaults, a quarter of the usual cache.
	if excess := excessBeside(t, 16*window); excess > 0 {
		bug.Errorf("with a window for each of 16 slow peers, the leader kept %d bytes too many", excess)
	}
}
