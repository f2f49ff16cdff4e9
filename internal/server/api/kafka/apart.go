package kafka

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"tideline/internal/net/poll"
)

// lightRun is how many light requests in a row bring a connection back to its poller. Every busy producer sends a large one after
// a stall. If it stayed apart, its produces would never again share a bundle, and each stall would leave the leader with less room.
const lightRun = 8

// seat is where a connection's two sides run. Both are left to a poller, which serves thousands of connections. A request that
// could keep that busy sets the connection apart, on two goroutines of its own. It then computes only as one of its user's workers.
type seat struct {
	lent, own *poll.Duty // The writing side, on the poller and apart.
	apart     atomic.Bool
	light     atomic.Int64 // How many requests have been since it was last set apart, that one included.

	moving   sync.Mutex
	isLent   bool      // The poller has the writing side.
	returned sync.Cond // Signalled when it gives that back.
	written  chan struct{}
}

func (s *seat) init() {
	s.lent, s.own, s.written = poll.NewDuty(), poll.NewDuty(), make(chan struct{})
	s.returned.L = &s.moving
}

func (s *seat) ring() {
	if s.apart.Load() {
		s.own.Ring()
	} else {
		s.lent.Ring()
	}
}

// markApart has both sides leave the poller at their next steps.
func (s *seat) markApart() {
	s.light.Store(0)
	s.apart.Store(true)
}

// setApart is for the reading side, and returns once the poller has the other no longer.
func (s *seat) setApart() {
	s.moving.Lock()
	defer s.moving.Unlock()
	for s.markApart(); s.isLent; s.returned.Wait() {
		s.lent.Ring()
	}
}

// mayLendReads reports whether the reading side can be left to the poller. It follows the writing side there.
func (s *seat) mayLendReads() bool {
	s.moving.Lock()
	defer s.moving.Unlock()
	return s.isLent && !s.apart.Load()
}

// noteLent says whether the writing side wants to be with the poller, and reports whether it may.
func (s *seat) noteLent(wanted bool) bool {
	s.moving.Lock()
	defer s.moving.Unlock()
	s.isLent = wanted && !s.apart.Load()
	s.returned.Signal()
	return s.isLent
}

// noteRequest follows each that the conversation takes in. The caller holds the mutex.
func (c *connection) noteRequest() {
	if !c.apart.Load() {
		return
	}
	if light := int(c.light.Add(1)) - 1; light >= lightRun && c.conversation.HasOnlyLatest(light) {
		c.apart.Store(false)
		c.own.Ring()
		c.lent.Ring() // The writing side may not have left.
	}
}

// lendWrites leaves the writing side to the poller, unless the connection is apart.
func (c *connection) lendWrites() bool {
	if !c.noteLent(true) {
		return false
	}
	isMoving := false // It stays so if the socket fails between two steps.
	step := func() bool {
		open := c.apart.Load() || c.respond(c.lent)
		isMoving = open && c.apart.Load()
		return open && !isMoving
	}
	resume := func() {
		if c.noteLent(false); !isMoving || !c.writeApart() {
			c.endWrites()
		}
	}
	if !c.lent.Leave(c.socket, step, resume) {
		go func() {
			c.lent.Run(c.socket, step)
			resume()
		}()
	}
	return true
}

// writeApart runs the writing side until the poller has it again, and reports false if the connection ends first.
func (c *connection) writeApart() (open bool) {
	for {
		c.own.Run(struct{ net.Conn }{c.socket}, func() bool { // This hides the poller.
			open = c.respond(c.own)
			return open && c.apart.Load()
		})
		if !open || c.lendWrites() {
			return open
		}
	}
}

func (c *connection) endWrites() {
	defer close(c.written)
	c.session.End(nil)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.ended = true
	c.socket.SetReadDeadline(time.Now()) // Again, in case a large request has just lifted it.
	c.eased.Signal()
}
