package feed

import (
	"time"

	"tideline/internal/core/wire"
)

const (
	// The allowance is revised after each strainPeriod. A log with fewer than leastCommits in one has little to be protected from.
	strainPeriod, leastCommits = 100 * time.Millisecond, 3
	// Replays may cost this many chunks a second. They begin with little, since a crowd does its harm in its first second.
	leastAllowance, firstAllowance, mostAllowance = 64, 128, 8192
	// Commits are strained when they take a quarter longer than is usual without replays, and unnoticedStrain more.
	unnoticedStrain = 200 * time.Microsecond
	// The usual wait is a mean over calmMemory periods. Beside replays it moves too, though slowly, since the load may have changed.
	calmMemory, replayMemory = 16, 1024
	// replaysEndAfter is how long none must have been served, for the node to count as calm. A log is quiet after as long.
	replaysEndAfter = time.Second
)

// strain measures what replays do to the live log, and sets their allowance by that. It times one frame after another from its
// arrival to its commit. That takes in every disk, link and processor that replays could be taking from appends, whichever is short.
type strain struct {
	timed   wire.Position // The end of the frame that is being timed, or 0.
	timedAt time.Duration

	periodAt       time.Duration
	periodEntries  wire.Index // How many the log had then.
	commits        int
	waited, weight int64 // Their sum in microseconds, and that of their squares.

	busyUntil, replaysUntil time.Duration
	usualWait               time.Duration
	calmPeriods             int
	entriesPerSecond        int64
	allowance               int64 // Chunks a second, or 0 for no limit.
}

func (s *strain) limits() bool { return s.allowance > 0 && s.entriesPerSecond > 0 }

// observe takes where the log ends, how much of it is committed, and how many entries that has.
func (s *strain) observe(now time.Duration, last, commit wire.Position, entries wire.Index) {
	if s.timed != 0 && (commit >= s.timed || last < s.timed) {
		wait := min(now-s.timedAt, time.Second).Microseconds()
		s.timed, s.commits, s.waited, s.weight = 0, s.commits+1, s.waited+wait, s.weight+wait*wait
	}
	if s.timed == 0 && last > commit {
		s.timed, s.timedAt = last, now
	}
	if elapsed := now - s.periodAt; elapsed >= strainPeriod {
		s.revise(now, int64(entries-min(s.periodEntries, entries))*1000/elapsed.Milliseconds())
		s.periodAt, s.periodEntries = now, entries
		s.commits, s.waited, s.weight = 0, 0, 0
	}
}

func (s *strain) revise(now time.Duration, rate int64) {
	// A few long commits fill a period as well as many short ones.
	if s.commits < leastCommits && s.waited < strainPeriod.Microseconds()/2 {
		if now >= s.busyUntil {
			s.allowance = 0
		}
		return
	}
	s.busyUntil = now + replaysEndAfter
	s.entriesPerSecond += (min(rate, 16*s.entriesPerSecond+1024) - s.entriesPerSecond) / 8 // A snapshot brings any number at once.
	// Each commit counts by its length, as it does for the appends that arrive meanwhile.
	wait := time.Duration(s.weight/max(s.waited, 1)) * time.Microsecond
	memory := replayMemory
	switch {
	case now >= s.replaysUntil || s.allowance == 0:
		s.calmPeriods = min(s.calmPeriods+1, calmMemory)
		s.allowance, memory = firstAllowance, s.calmPeriods
	case wait > s.usualWait*5/4+unnoticedStrain:
		s.allowance = max(s.allowance*2/3, leastAllowance)
	default:
		s.allowance = min(s.allowance*9/8, mostAllowance)
	}
	if s.calmPeriods > 1 {
		wait = min(wait, 2*s.usualWait+unnoticedStrain) // One stall is not usual.
	}
	s.usualWait += (wait - s.usualWait) / time.Duration(memory)
}
