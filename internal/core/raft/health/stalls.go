package health

import (
	"slices"
	"time"

	"tideline/internal/core/base/timing"
)

const (
	// A replica that is running looks at its clock every 20 ms at least. A step of longStep or more is a stall.
	longStep = 60 * time.Millisecond
	longTurn = 5 * time.Millisecond
	// A replica is starved if it is stalled for this percentage of the time, and also for stallFactor times as much as is usual.
	starvedPercent, stallFactor = 60, 4
)

// StallShare is the percentage of the time for which a replica does not run, as when its container has used up its quota of the processor.
type StallShare uint8

// IsFarAbove reports whether this share is high, and much higher than the usual one.
func (s StallShare) IsFarAbove(usual StallShare) bool {
	return s >= starvedPercent && int(s) > stallFactor*int(usual)
}

// Stalls measures a replica's own StallShare. Round trips hide much of it, since a replica that wakes echoes only the latest peer status.
type Stalls struct {
	elapsed, stalled time.Duration // Since the last sample.
	samples          [5]StallShare // The newest first.
	// longest is the longest stall since the last sample, and then in each of the second or so before.
	longest [16]time.Duration
}

// Step takes the time since the replica last looked at its clock, and reports whether that was a stall.
func (s *Stalls) Step(step time.Duration) (isStall bool) {
	s.elapsed += step
	if step >= longStep {
		s.stalled += step
		s.longest[0] = max(s.longest[0], step)
	}
	return step >= longStep
}

// TurnEnded takes how long a turn took. One that is far longer than any work explains was kept waiting for a processor.
func (s *Stalls) TurnEnded(took time.Duration) {
	if took >= longTurn {
		s.longest[0] = max(s.longest[0], took)
	}
}

// Sample must be called once for each of this replica's regular peer statuses.
func (s *Stalls) Sample() {
	copy(s.samples[1:], s.samples[:])
	s.samples[0] = StallShare(s.stalled / max(s.elapsed/100, 1))
	s.elapsed, s.stalled = 0, 0
	copy(s.longest[1:], s.longest[:])
	s.longest[0] = 0
}

// Length is the second longest of the latest stalls, since one freeze says nothing of what is to come.
func (s *Stalls) Length() time.Duration {
	sorted := s.longest
	slices.Sort(sorted[:])
	return sorted[len(sorted)-2]
}

// Hiccup is the part of that which every step of a write may meet.
func (s *Stalls) Hiccup() time.Duration { return min(s.Length(), timing.LongestHiccup) }

// StallsFarLonger compares the Length of one replica's stalls with that of a majority's.
func StallsFarLonger(own, majority time.Duration) bool { return own > 2*majority+timing.LongestHiccup }

// Usual is the median of the latest samples. One freeze, however long, is only one of them.
func (s *Stalls) Usual() StallShare {
	sorted := s.samples
	slices.Sort(sorted[:])
	return sorted[len(sorted)/2]
}
