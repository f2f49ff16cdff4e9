package strain

import (
	"time"

	"tideline/internal/core/wire"
)

const (
	// The share is revised after each period. A log with fewer than leastCommits in one has little to be protected from.
	period, leastCommits = 100 * time.Millisecond, 3
	// The share is this many chunks a second. It begins small, since a crowd of replays does its harm in its first second.
	leastIdle, firstIdle, mostIdle = 64, 128, 8192
	// Commits are strained when they take a quarter longer than is usual while nothing craves, and unnoticedStrain more.
	unnoticedStrain = 200 * time.Microsecond
	// The usual wait is a mean over calmMemory periods. Beside work that craves it moves too, though slowly, since the load may have changed.
	calmMemory, cravingMemory = 16, 1024
	// cravingLasts is how long nothing must have craved, for the node to count as calm. A log is quiet after as long.
	cravingLasts = time.Second
)

// idleShare finds how much the background can take before commits feel it. It times one frame after another from its arrival to
// its commit. That takes in every disk, link and processor that could be taken from appends, whichever is short.
type idleShare struct {
	timed   wire.Position // The end of the frame that is being timed, or 0.
	timedAt time.Duration

	periodAt       time.Duration
	periodEntries  wire.Index // How many the log had then.
	commits        int
	waited, weight int64 // Their sum in microseconds, and that of their squares.

	busyUntil, cravedUntil time.Duration
	usualWait              time.Duration
	calmPeriods            int
	entriesPerSecond       int64
	chunksPerSecond        int64 // Or 0 for no limit.
}

func (s *idleShare) observe(now time.Duration, r Reading) {
	if s.timed != 0 && (r.Commit >= s.timed || r.Last < s.timed) {
		wait := min(now-s.timedAt, time.Second).Microseconds()
		s.timed, s.commits, s.waited, s.weight = 0, s.commits+1, s.waited+wait, s.weight+wait*wait
	}
	if s.timed == 0 && r.Last > r.Commit {
		s.timed, s.timedAt = r.Last, now
	}
	if elapsed := now - s.periodAt; elapsed >= period {
		s.revise(now, int64(r.Entries-min(s.periodEntries, r.Entries))*1000/elapsed.Milliseconds())
		s.periodAt, s.periodEntries = now, r.Entries
		s.commits, s.waited, s.weight = 0, 0, 0
	}
}

func (s *idleShare) revise(now time.Duration, rate int64) {
	// A few long commits fill a period as well as many short ones.
	isQuiet := s.commits < leastCommits && s.waited < period.Microseconds()/2
	if rate > 0 || !isQuiet { // A relay times no commits, but its least paces follow the log's rate too.
		s.entriesPerSecond += (min(rate, 16*s.entriesPerSecond+1024) - s.entriesPerSecond) / 8 // A snapshot brings any number at once.
	}
	if isQuiet {
		if now >= s.busyUntil {
			s.chunksPerSecond = 0
		}
		return
	}
	s.busyUntil = now + cravingLasts
	// Each commit counts by its length, as it does for the appends that arrive meanwhile.
	wait := time.Duration(s.weight/max(s.waited, 1)) * time.Microsecond
	memory := cravingMemory
	switch {
	case now >= s.cravedUntil || s.chunksPerSecond == 0:
		s.calmPeriods = min(s.calmPeriods+1, calmMemory)
		s.chunksPerSecond, memory = firstIdle, s.calmPeriods
	case wait > s.usualWait*5/4+unnoticedStrain:
		s.chunksPerSecond = max(s.chunksPerSecond*2/3, leastIdle)
	default:
		s.chunksPerSecond = min(s.chunksPerSecond*9/8, mostIdle)
	}
	if s.calmPeriods > 1 {
		wait = min(wait, 2*s.usualWait+unnoticedStrain) // One stall is not usual.
	}
	s.usualWait += (wait - s.usualWait) / time.Duration(memory)
}
