package sim

import (
	"time"

	"tideline/internal/sim/failure"
)

// A second of virtual time may hold stormEvents, and stormEventsPerEntry more for each entry of the plan's steady load. Every step of
// a plan takes a bounded time, so this bounds a run's events.
const stormEvents, stormEventsPerEntry = 1_000_000, 100

// pace is where the present second of virtual time began.
type pace struct {
	since  time.Duration
	events uint64
}

// countEvent fails a run in which messages or timers beget each other without bound.
func (w *world) countEvent() {
	w.outcome.Events++
	if w.now()-w.pace.since >= time.Second {
		w.pace = pace{since: w.now(), events: w.outcome.Events}
	}
	if limit := stormEvents + stormEventsPerEntry*uint64(w.plan.Traffic.Load.EntriesPerSecond); w.outcome.Events-w.pace.events > limit {
		failure.Raise(failure.NoStorm, "over %d events have come between %v and %v", limit, w.pace.since, w.now())
	}
}
