package poll

import (
	"sync/atomic"
	"time"
)

// TimerSlop is how late one of Go's timers may be in a quiet process, where the runtime sleeps in whole milliseconds.
// Whoever must be punctual spends the last of each sleep in Nap.
const TimerSlop = 1500 * time.Microsecond

// Chore is work that a poller does in every round, between its reads and its writes. Work that feeds the poller's own
// connections then shares their thread, and none of their memory has to move between processors' caches.
type Chore struct {
	poller *poller // Nil if it is done on the goroutine that runs it.
	period time.Duration
	rung   atomic.Bool
	bell   chan struct{}
	step   Step
}

// Step does a chore once, and must not block. It says how many things it did and how soon it next has any to do.
type Step func() (handled int, next time.Duration, more bool)

// NewChore makes a chore for a group with a single poller and no other chore. The group may be nil.
// While it is busy, its rounds are a period apart.
func NewChore(g *Group, period time.Duration) *Chore {
	c := &Chore{period: period, bell: make(chan struct{}, 1)}
	if g != nil {
		c.poller = g.choose()
	}
	return c
}

// Ring has the chore done soon, and never blocks.
func (c *Chore) Ring() {
	switch {
	case c.rung.Swap(true):
	case c.poller != nil:
		c.poller.schedule(nil)
	default:
		ring(c.bell)
	}
}

// Run calls step at once, and then when it asked to be called or sooner, until it reports false.
func (c *Chore) Run(step Step) {
	if c.step = step; c.poller != nil {
		c.poller.chore.Store(c)
		c.poller.schedule(nil)
		<-c.bell
		return
	}
	pacer, timer := Pacer{Period: c.period}, time.NewTimer(0)
	defer timer.Stop()
	for {
		c.rung.Store(false)
		handled, next, more := step()
		if !more {
			return
		}
		until := time.Now().Add(next)
		if pacer.Rest(handled); time.Until(until) <= TimerSlop {
			Nap(time.Until(until))
			continue
		}
		timer.Reset(time.Until(until) - TimerSlop)
		select {
		case <-timer.C:
		case <-c.bell:
		}
	}
}

// serve does the chore on its poller's thread, and returns when it is next due, or the zero time if it has ended.
func (c *Chore) serve() time.Time {
	c.rung.Store(false)
	_, next, more := c.step()
	if more {
		return time.Now().Add(next)
	}
	c.poller.chore.Store(nil)
	ring(c.bell)
	return time.Time{}
}
