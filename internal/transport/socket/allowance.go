package socket

import (
	"sync"
	"sync/atomic"
)

// Allowance bounds the memory that many Readers together spend on large messages that have not wholly arrived.
type Allowance struct {
	left atomic.Int64
	// Readers that each held a part and waited for more would wait for ever. So when nothing is left they take
	// turns to finish their messages beyond the limit.
	overdraft sync.Mutex
}

// NewAllowance allows this many bytes, and one message more.
func NewAllowance(bytes int) *Allowance {
	allowance := new(Allowance)
	allowance.left.Store(int64(bytes))
	return allowance
}

// claim is one message's part of an Allowance.
type claim struct {
	allowance *Allowance
	bytes     int64
	overdrawn bool
}

func (c *claim) growTo(bytes int) {
	more := int64(bytes) - c.bytes
	c.bytes += more
	if c.allowance.left.Add(-more) < 0 && !c.overdrawn {
		c.allowance.overdraft.Lock()
		c.overdrawn = true
	}
}

func (c *claim) release() {
	if c.bytes > 0 {
		c.allowance.left.Add(c.bytes)
	}
	if c.overdrawn {
		c.allowance.overdraft.Unlock()
	}
}
