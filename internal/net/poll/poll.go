// Package poll serves thousands of quiet connections from a few threads.
//
// With a goroutine for each, every small message wakes a goroutine and often a thread, and on a virtual machine that
// costs several times more than the message. So a connection's goroutines can lend their work to a poller, which does
// it for many connections in one round, and sleeps between rounds instead of being woken.
//
// [Direct] and [Alarm] save wake-ups too, for the few connections and the timer of a process that is mostly quiet, and
// a [Collector] those of a busy one.
//
// This only saves time. A [Conn] is an ordinary net.Conn, TLS can run over it, and whatever may block is still done by
// its goroutines. Code that uses [LendReads] and [Duty] works unchanged on any other connection, and on other systems.
package poll

import (
	"net"
	"sync"
	"sync/atomic"

	"tideline/internal/core/base/prefetch"
)

// ErrWouldBlock ends a read on a poller's thread that has found nothing more. The connection is still good.
var ErrWouldBlock error = wouldBlock{}

// wouldBlock is a temporary net.Error, which is the one kind that package tls does not hold against a connection.
type wouldBlock struct{}

func (wouldBlock) Error() string   { return "nothing more has arrived" }
func (wouldBlock) Timeout() bool   { return false }
func (wouldBlock) Temporary() bool { return true }

// layerOf finds a kind of connection under wrappers that offer NetConn, as tls.Conn does.
func layerOf[C net.Conn](connection net.Conn) (layer C, found bool) {
	for {
		if layer, found = connection.(C); found {
			return layer, true
		}
		wrapper, wraps := connection.(interface{ NetConn() net.Conn })
		if !wraps {
			return layer, false
		}
		connection = wrapper.NetConn()
	}
}

// beneath is nil for a connection that has no poller.
func beneath(connection net.Conn) *Conn {
	c, _ := layerOf[*Conn](connection)
	return c
}

// LendReads has a poller call step whenever the connection may have something to read, and returns once step reports
// false. Step must read until ErrWouldBlock or report false, and must not block. Without a poller it is never called.
func LendReads(connection net.Conn, step func() (more bool)) {
	if c := beneath(connection); c != nil {
		c.lendAndWait(&c.in, step)
	}
}

// LeaveReads is LendReads for a goroutine that ends instead of waiting. Once step reports false, a new one calls resume.
// The stacks of thousands of waiting goroutines are half of the work of a collection, which every append feels.
// Without a poller it reports false, and calls neither.
func LeaveReads(connection net.Conn, step func() (more bool), resume func()) (left bool) {
	c := beneath(connection)
	if c != nil {
		c.lend(&c.in, step, func() { go resume() })
	}
	return c != nil
}

// FootprintOf is the memory that the poller asks for just before it serves the connection, or nil if there is no poller.
// Each of thousands of connections is cold by the time of its next message. Once either side has been lent, only the
// poller's thread may use it.
func FootprintOf(connection net.Conn) *prefetch.Footprint {
	if c := beneath(connection); c != nil {
		return &c.footprint
	}
	return nil
}

// NeverWait has every write keep what does not fit, as those on a poller's thread do, for the next [Duty.Run] to wait for.
// Whoever writes outside a Duty while reads are lent needs it. To read, TLS may have to write an alert or a new key, so
// the poller would wait for a writer that was waiting for the poller.
func NeverWait(connection net.Conn) {
	if c := beneath(connection); c != nil {
		c.hasty.Store(true)
	}
}

// Duty is the writing side of a connection: work that is done each time its bell is rung.
type Duty struct {
	bell   chan struct{}
	polled atomic.Pointer[Conn]

	turn sync.Mutex  // Held for each step on a polled connection.
	step func() bool // Not nil while a step cannot block.
}

// NewDuty makes a duty, which may be rung before it is run.
func NewDuty() *Duty { return &Duty{bell: make(chan struct{}, 1)} }

// Ring never blocks.
func (d *Duty) Ring() {
	if c := d.polled.Load(); c != nil {
		c.wake(&c.out)
	} else {
		ring(d.bell)
	}
}

// Attempt is Ring, but calls step itself if that cannot block, which spares the wait for the poller's next round.
func (d *Duty) Attempt() {
	if d.turn.TryLock() {
		done := d.step != nil && !d.Backlogged() && d.step()
		if d.turn.Unlock(); done {
			return
		}
	}
	d.Ring()
}

// Run calls step at once and after each Ring, until it reports false. Step may block only by writing to the connection.
// On a poller's thread a write never blocks: what does not fit is kept, and step is next called once that has gone.
// Run returns when all is written or the connection has failed.
func (d *Duty) Run(connection net.Conn, step func() (more bool)) {
	if c := beneath(connection); c != nil {
		c.lendAndWait(&c.out, d.on(c, step))
		_ = c.drain() // A failure is the reading side's to report.
		return
	}
	for step() {
		<-d.bell
	}
}

// Leave is to Run as LeaveReads is to LendReads.
func (d *Duty) Leave(connection net.Conn, step func() (more bool), resume func()) (left bool) {
	c := beneath(connection)
	if c != nil {
		c.lend(&c.out, d.on(c, step), func() {
			go func() {
				_ = c.drain() // A failure is the reading side's to report.
				resume()
			}()
		})
	}
	return c != nil
}

// on makes a step into one for the connection's poller.
func (d *Duty) on(c *Conn, step func() bool) func() bool {
	d.polled.Store(c)
	return func() bool {
		d.turn.Lock()
		defer d.turn.Unlock()
		if d.step = step; !step() {
			d.step = nil
		}
		return d.step != nil
	}
}

// Backlogged reports whether step should return without writing more.
func (d *Duty) Backlogged() bool {
	c := d.polled.Load()
	return c != nil && c.backlogged.Load()
}

func ring(bell chan struct{}) {
	select {
	case bell <- struct{}{}:
	default:
	}
}
