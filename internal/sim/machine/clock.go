package machine

import (
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/sim/timeline"
)

// Epoch is the true wall time when a run begins, in milliseconds since 1970.
const Epoch = 1_800_000_000_000

const perMille = 1000

// Clock is one machine's idea of the time.
type Clock struct {
	timeline *timeline.Timeline
	since    time.Duration // The true time at which it read steady.
	steady   time.Duration
	drift    time.Duration // In thousandths.
	skew     time.Duration // Of the wall clock.
}

func (c *Clock) now() replica.Now {
	now := c.timeline.Now()
	return replica.Now{
		Steady: c.steady + (now-c.since)*(perMille+c.drift)/perMille,
		Wall:   Epoch + (now + c.skew).Milliseconds(),
	}
}

// Steady is what the steady clock reads.
func (c *Clock) Steady() time.Duration { return c.now().Steady }

// when is the true time at which the steady clock will have reached a reading, if its drift stays as it is.
func (c *Clock) when(reading time.Duration) time.Duration {
	wait := min(reading-c.now().Steady, time.Hour)
	return c.timeline.Now() + wait*perMille/(perMille+c.drift) + 2*time.Nanosecond
}

// Drift makes the steady clock gain this many thousandths from now on, or lose them if negative.
func (c *Clock) Drift(thousandths int) {
	c.steady, c.since, c.drift = c.now().Steady, c.timeline.Now(), time.Duration(thousandths)
}

// Leap moves the steady clock forward.
func (c *Clock) Leap(by time.Duration) { c.steady += by }

// Skew sets how far ahead of the truth the wall clock is, or behind if negative.
func (c *Clock) Skew(by time.Duration) { c.skew = by }
