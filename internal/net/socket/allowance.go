package socket

import (
	"sync/atomic"
	"time"
)

// Allowance bounds the memory that many Readers together spend on read buffers, and on large messages that have not
// wholly arrived.
type Allowance struct {
	size  int64
	left  atomic.Int64
	whole *Allowance // What this one is a share of, or nil.
	// Readers that each held a part and waited for more would wait for ever. So when nothing is left they take
	// turns to finish their messages beyond the limit.
	overdraft chan struct{} // Holds a token while one does.
	watches   *stallWatches // The whole and its shares have the same.
}

// NewAllowance allows this many bytes, and one message more.
func NewAllowance(bytes int) *Allowance {
	allowance := &Allowance{size: int64(bytes), overdraft: make(chan struct{}, 1)}
	allowance.watches = newStallWatches()
	allowance.left.Store(int64(bytes))
	return allowance
}

// Share makes one user's allowance, which also draws on the whole. When either is used up, the user's messages still
// arrive one at a time. So a user who never finishes a message can make only its own wait.
func (a *Allowance) Share(bytes int) *Allowance {
	share := NewAllowance(bytes)
	share.whole = a
	share.watches = a.watches
	return share
}

// draw takes bytes, or gives them back if negative, and reports whether that was more than was left.
func (a *Allowance) draw(bytes int64) (exhausted bool) {
	for level := a; level != nil; level = level.whole {
		if level.left.Add(-bytes) < 0 {
			exhausted = true
		}
	}
	return exhausted
}

// isAmple reports whether there is so much left that some can go to buffers that only save system calls.
func (a *Allowance) isAmple() bool { return a == nil || a.left.Load() > a.size/2 }

func (a *Allowance) isAmpleThroughout() bool { return a.isAmple() && a.whole.isAmple() }

// claim is one reader's part of an Allowance.
type claim struct {
	allowance *Allowance
	bytes     int64
	overdrawn bool
}

// tryGrowTo never waits. It reports false, and takes nothing, if too little is left.
func (c *claim) tryGrowTo(bytes int) bool {
	if c.allowance == nil {
		return true
	}
	more := int64(bytes) - c.bytes
	exhausted := c.allowance.draw(more)
	if exhausted {
		c.allowance.draw(-more)
		return false
	}
	c.bytes += more
	return true
}

// growTo waits until enough is left, or until it is this claim's turn to overdraw.
func (c *claim) growTo(bytes int) {
	a := c.allowance
	for !c.overdrawn {
		if c.tryGrowTo(bytes) {
			return
		}
		a.watches.evictStalled()
		select {
		case a.overdraft <- struct{}{}:
			c.overdrawn = true
		case <-time.After(stallCheckEvery):
		}
	}
	a.draw(int64(bytes) - c.bytes)
	c.bytes = int64(bytes)
}

func (c *claim) release() {
	if c.bytes > 0 {
		c.allowance.draw(-c.bytes)
	}
	if c.overdrawn {
		<-c.allowance.overdraft
	}
	*c = claim{allowance: c.allowance}
}
