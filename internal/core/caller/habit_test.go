package caller

import (
	"testing"
	"time"

	"tideline/internal/core/wire"
)

// save has a window's appends of 1,000 bytes saved at a rate for some time, each after a wait in the leader's queue.
func save(w *window, now *time.Duration, perSecond int, queued, length time.Duration) {
	result := &wire.Result{LeaderTime: queued, QueueTime: queued}
	for end := *now + length; *now < end; *now += time.Second / time.Duration(perSecond) {
		w.measure(*now, 1000, queued, result)
		w.adapt(1000, result)
	}
}

func TestInAQueueAWindowIsInProportionToTheRateBeforeIt(t *testing.T) {
	for _, test := range []struct{ usualRate, least, most int }{
		{4000, 700e3, 1000e3},
		{400, 70e3, 100e3},
		{40, 32 << 10, 32 << 10}, // However much it sends now.
	} {
		w, now := window{first: 8 << 10}, time.Duration(0)
		save(&w, &now, test.usualRate, time.Millisecond, 3*time.Second)
		w.restart()
		save(&w, &now, 4000, 2*wantedQueue, time.Second)
		if w.size() < test.least || w.size() > test.most {
			t.Errorf("%+v: the window is %d", test, w.size())
		}
		if save(&w, &now, 100, 2*wantedQueue, time.Minute); w.size() != 32<<10 {
			t.Errorf("%+v: after a long overload the window is still %d", test, w.size())
		}
	}
}
