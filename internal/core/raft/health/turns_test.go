package health

import (
	"testing"
	"time"

	"tideline/internal/core/base/timing"
)

func TestOnlyTurnsThatDoTheWorkCountAsLoad(t *testing.T) {
	var full, starved Turns
	for range 20 {
		full.Add(ms, 1000)
		full.Add(35*ms, 1000)
		full.Add(90*ms, 0)
		starved.Add(80*ms, 1000)
		for range 4 {
			starved.Add(5*ms, 1000)
		}
	}
	if full.Usual() != 35*ms || starved.Usual() != 5*ms || new(Turns).Usual() != 0 {
		t.Errorf("a full thread's turns count as %v, and a starved one's as %v", full.Usual(), starved.Usual())
	}
}

func TestLongTurnsExcuseOnlyALeaderThatCarriesTheLoad(t *testing.T) {
	for name, test := range map[string]struct {
		roundTrip    time.Duration
		bytesPerTick uint64 // Once the peak is known.
		isKept       bool
	}{
		"its thread is full":         {70 * ms, 100_000, true},
		"it is far away too":         {200 * ms, 100_000, false},
		"it has lost its throughput": {70 * ms, 20_000, false},
		"it commits nothing":         {70 * ms, 0, false},
	} {
		monitor, timers, isKept := NewMonitor(1000), timing.For(0), true
		seen := Observation{Replaceable: true, TurnTime: 70 * ms, UsualRoundTrip: 70 * ms, DiskLag: 140 * ms, Stalled: 90}
		for now, bytes := 10*ms, uint64(100_000); now < 5*time.Second; now += 10 * ms {
			if now >= 2*time.Second {
				seen.UsualRoundTrip, bytes = test.roundTrip, test.bytesPerTick
			}
			seen.ReplicatedBytes += bytes
			monitor.Answered(now, now)
			monitor.Observe(now, &timers, seen)
			isKept = isKept && monitor.Trusted()
		}
		if isKept != test.isKept {
			t.Errorf("%s, and kept is %v", name, isKept)
		}
	}
}
