package perf

import (
	"time"

	"tideline/internal/sim/timeline"
)

// alarm is a timeline.Alarm that remembers when it is due.
type alarm struct {
	inner *timeline.Alarm
	due   time.Duration
}

func (r *run) newAlarm(ring func()) *alarm {
	a := &alarm{due: timeline.Never}
	a.inner = r.clock.NewAlarm(func() {
		a.due = timeline.Never
		ring()
	})
	return a
}

func (a *alarm) set(due time.Duration) {
	a.due = due
	a.inner.Set(due)
}

func (a *alarm) setNoLater(due time.Duration) {
	if due < a.due {
		a.set(due)
	}
}
