package health

import (
	"testing"
	"time"
)

func TestOnlyAReplicaThatKeepsStallingIsStarved(t *testing.T) {
	idle, throttled, frozen := []time.Duration{20 * ms, 20 * ms, 20 * ms, 20 * ms}, []time.Duration{75 * ms, 20 * ms, 5 * ms}, []time.Duration{time.Hour}
	for name, c := range map[string]struct {
		intervals [][]time.Duration
		usual     StallShare
		starved   bool
	}{
		"throttled":            {[][]time.Duration{idle, idle, throttled, throttled, throttled}, 0, true},
		"as are all the rest":  {[][]time.Duration{idle, idle, throttled, throttled, throttled}, 50, false},
		"frozen twice":         {[][]time.Duration{idle, idle, idle, frozen, frozen}, 0, false},
		"throttled no longer":  {[][]time.Duration{throttled, throttled, throttled, idle, idle, idle}, 0, false},
		"busy with long turns": {[][]time.Duration{{45 * ms, 45 * ms}, {45 * ms, 45 * ms}, {45 * ms, 45 * ms}}, 0, false},
	} {
		var stalls Stalls
		for _, steps := range c.intervals {
			for _, step := range steps {
				stalls.Step(step)
			}
			stalls.Sample()
		}
		if stalls.Usual().IsFarAbove(c.usual) != c.starved {
			t.Errorf("%s: it is stalled for %d%% of the time, and a majority for %d%%", name, stalls.Usual(), c.usual)
		}
	}
}

func TestOneFreezeIsNoHiccupAndRepeatedStallsAreForgottenSoon(t *testing.T) {
	var stalls Stalls
	stall := func(length time.Duration) time.Duration {
		stalls.Step(length)
		stalls.Sample()
		return stalls.Hiccup()
	}
	if hiccup := stall(5 * time.Second); hiccup != 0 {
		t.Errorf("one freeze makes a hiccup of %v", hiccup)
	}
	if hiccup := stall(70 * time.Millisecond); hiccup != 70*time.Millisecond {
		t.Errorf("with a stall of 70 ms after it, the hiccup is %v", hiccup)
	}
	if hiccup := stall(time.Second); hiccup != 100*time.Millisecond {
		t.Errorf("long stalls make a hiccup of %v, which would shield a bad leader", hiccup)
	}
	for range 16 {
		stall(20 * time.Millisecond)
	}
	if stalls.Hiccup() != 0 {
		t.Errorf("the hiccup is still %v", stalls.Hiccup())
	}
}
