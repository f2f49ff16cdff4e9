package scrub

import (
	"testing"
	"time"

	"tideline/internal/core/wire"
)

func TestAPatrolGainsOnAnArchiveThatGrowsBy15TBADay(t *testing.T) {
	const day, segmentsADay = 24 * time.Hour, 15_000_000_000_000 >> 26
	config := Config{SegmentBytes: 64 << 20, ChunkBytes: 1 << 20, Pause: 100 * time.Millisecond}
	for _, days := range []time.Duration{1, 7, 50, 365} {
		segments := days * segmentsADay
		if pass := segments * config.patrolPause(wire.Segment(segments)); pass > max(30*day, days*day*6/10) {
			t.Errorf("a pass over %d days of log takes %d days", days, pass/day)
		}
	}
}
