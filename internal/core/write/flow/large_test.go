package flow

import (
	"testing"
	"time"
)

func TestBesideSmallWritesLargeOnesFillThePathAndNoMore(t *testing.T) {
	const ms = time.Millisecond
	for delay, mostLatency := range map[time.Duration]time.Duration{ms: 7 * ms, 6 * ms: 16 * ms, 12 * ms: 30 * ms, 40 * ms: 100 * ms} {
		w, now := NewWindow(usual, most), time.Second
		keepFull(&w, &now, path{1e9, ms / 2, true}, 1)
		if rate, latency := keepFull(&w, &now, path{400e6, delay, true}, 3); rate < 360e6 || latency > mostLatency {
			t.Errorf("with a delay of %v: %d bytes a second, with a latency of %v", delay, rate, latency)
		}
	}
}
