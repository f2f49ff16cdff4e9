package bench

import (
	"testing"

	"tideline/internal/core/wire"
)

func TestAStalledMajorityOfDisksShowsThoughItsWritesAreFew(t *testing.T) {
	histogram := func(quick, stalled float64) logWrites {
		return parseLogWrites(map[string]float64{
			`tideline_log_write_seconds_bucket{le="0.001"}`: 0,
			`tideline_log_write_seconds_bucket{le="0.002"}`: quick,
			`tideline_log_write_seconds_bucket{le="0.25"}`:  quick,
			`tideline_log_write_seconds_bucket{le="0.5"}`:   quick + stalled,
			`tideline_log_write_seconds_bucket{le="+Inf"}`:  quick + stalled,
		})
	}
	warm := histogram(100, 50) // Stalls in the warm-up do not count.
	healthy, stalled := histogram(10_100, 50), histogram(10_100, 51)
	before := map[wire.NodeID]logWrites{1: warm, 2: warm, 3: warm}
	if got := majorityWriteP99(before, map[wire.NodeID]logWrites{1: stalled, 2: healthy, 3: healthy}); got != 1 {
		t.Errorf("with one disk of three stalled: %v, want 1 ms", got)
	}
	if got := majorityWriteP99(before, map[wire.NodeID]logWrites{1: stalled, 2: healthy, 3: stalled}); got != 250 {
		t.Errorf("with two disks of three stalled: %v, want 250 ms", got)
	}
}
