package flow

import (
	"testing"
	"time"
)

func TestInAnOverloadNoQueueStandsAndEachPathStaysFull(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		path
		mostLatency time.Duration
	}{
		"a fast disk": {path{400e6, ms, false}, 20 * ms},
		"a link":      {path{200e6, 2 * ms, false}, 35 * ms},
		// The window is told nothing of this delay, and at first takes it for its own queue.
		"others' traffic": {path{300e6, 40 * ms, false}, 100 * ms},
	} {
		w, now := NewWindow(usual, most), time.Second
		keepFull(&w, &now, path{1e9, ms / 2, false}, 1)
		w.SetOverloaded(now, true)
		rate, latency := keepFull(&w, &now, test.path, 2)
		if rate < test.bytesPerSecond*9/10 || latency > test.mostLatency {
			t.Errorf("%s: %d bytes a second of %d, with a latency of %v", name, rate, test.bytesPerSecond, latency)
		}
	}
}

func TestStallsDoNotShrinkTheWindowOfAnOverload(t *testing.T) {
	w, now := NewWindow(usual, most), time.Second
	w.SetOverloaded(now, true)
	for i := range 1000 {
		now += time.Millisecond
		w.Measure(now, Flight{SentAt: now - time.Duration(1+i%10*7)*time.Millisecond, Ahead: 4 * usual, Bytes: write})
	}
	if w.size() != w.all.size {
		t.Errorf("the window is %d, and would otherwise be %d", w.size(), w.all.size)
	}
}
