package bench

import (
	"context"

	"time"
)

// clock tells the time since a run began, which is the time of its history and of its samples.
type clock struct{ origin time.Time }

func (c clock) now() time.Duration { return time.Since(c.origin) }

// sleepUntil reports whether the time came before the context ended.
func (c clock) sleepUntil(ctx context.Context, at time.Duration) bool {
	if left := at - c.now(); left > 0 {
		timer := time.NewTimer(left)
		defer timer.Stop()
		select {
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// timerSlop is how late one of Go's timers may be in a quiet process, where the runtime sleeps in whole milliseconds.
// That is as long as the waits being measured, so schedulers spend the last of each sleep in poll.Nap.
const timerSlop = 1500 * time.Microsecond
