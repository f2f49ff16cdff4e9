package feed

import (
	"time"

	"tideline/internal/core/feed/fanout"
	"tideline/internal/core/wire"
)

const (
	// lagMemory is the time constant of the mean lag.
	lagMemory = 100 * time.Millisecond
	// A lag that changes by more than lagJump at once is taken as it is. A clock was set, or the replica has just started.
	lagJump = 5 * time.Second
	// clockLife is how long the clock runs on without a frame. One late frame must not mark a node for as long as the log is idle.
	clockLife = 2 * time.Second
)

// logClock is the leader's wall clock as it looks from here, through the dates on the frames that this node applies. It runs
// late by however long frames take to be committed, to get here and to be applied. Readers compare nodes by it: see
// [wire.Entries.Clock].
type logClock struct {
	term      wire.Term
	date      time.Duration // Of the latest frame.
	goodUntil time.Duration
	// lag is this node's time less the frames' dates, lately. It includes the difference between the two clocks.
	lag time.Duration
}

// Applied notes that a committed frame has reached the state.
func (f *Feed) Applied(frame wire.Frame) {
	if f.Lent() > 0 {
		f.order(fanout.Committed{Frame: frame})
	}
	c := &f.clock
	date := time.Duration(frame.Time()) * time.Millisecond
	change := f.now - date - c.lag
	// Each frame stands for the time since the one before. One late frame alone is only half believed.
	weight := min((date - c.date).Abs(), lagMemory)
	if change > 0 {
		weight = min(weight, lagMemory/2)
	}
	if frame.Term() != c.term || f.now >= c.goodUntil || change.Abs() > lagJump {
		weight = lagMemory
	}
	c.lag += change / (lagMemory / time.Millisecond) * (weight / time.Millisecond)
	c.term = frame.Term()
	c.date = date
	if f.node.Standing() == wire.Proven { // Before that it is catching up, and every frame is late.
		c.goodUntil = f.now + clockLife
	}
	if frame.Entries() > 0 {
		f.Grew("")
	}
}

// Clock reads the log's clock, in milliseconds since 1970. It is 0 unless a frame has been applied lately.
func (f *Feed) Clock() int64 {
	if f.now >= f.clock.goodUntil {
		return 0
	}
	return (f.now - f.clock.lag).Milliseconds()
}
