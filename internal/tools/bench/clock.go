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
