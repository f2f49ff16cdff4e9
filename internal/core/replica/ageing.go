package replica

import (
	"slices"
	"time"

	"tideline/internal/core/state"
	"tideline/internal/core/state/logclock"
	"tideline/internal/core/wire"
)

// ageing keeps a quiet log's age up with the time, while a refused user waits for rows to expire. It counts only the time between
// two frames, so no row seems idle for longer than it has been.
type ageing struct {
	end   wire.LogID
	since time.Duration // When the log was first seen to end there.
}

// ageingFrames is how many frames of its own it takes to wait for a row.
const ageingFrames = 32

// mostOverdue bounds a silence, in the pauses between those frames. In a longer one the leader could not write, as on full disks, so
// the owners of rows may have been trying all along.
const mostOverdue = 4

// silence is nil unless the next frame should have one. It also reports whether that is worth a frame.
func (a *ageing) silence(r *router, hasRoom bool) (command *wire.Silence, isDue bool) {
	if end := r.node.Log().Last(); end != a.end || r.drafter.round != nil {
		a.end, a.since = end, r.now
	}
	silent := r.now - a.since
	if silent < logclock.LongestTick*time.Millisecond || r.state.IsLent() || !r.writes.planner.Shelf().NeedsTime() || !hasRoom || !r.store.HasRoom(a.end.End) {
		return nil, false
	}
	pause := r.config.Timing.ClientIdle / state.PressedIdleDivisor / ageingFrames
	return &wire.Silence{Millis: min(silent, mostOverdue*pause).Milliseconds()}, silent >= pause
}

// addSilence makes no frame of a round that has only refusals, unless that is due.
func (r *round) addSilence(silence *wire.Silence, isDue, fits bool) {
	if silence != nil && fits && (isDue || len(r.plan.Commands) > 0) {
		r.plan.Commands = slices.Insert(r.plan.Commands, 0, wire.Command(silence))
	}
}
