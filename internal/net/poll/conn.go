package poll

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tideline/internal/core/base/prefetch"
)

// turnBytes is how much of one connection a poller reads before it attends to the others.
const turnBytes = 256 << 10

// Conn is a TCP connection that a poller watches in place of Go's runtime.
type Conn struct {
	poller        *poller
	local, remote net.Addr
	in, out       side
	user          string   // See ChargeTo.
	backlog       *backlog // That user's, once the poller has looked it up.

	use        sync.RWMutex // Held for each system call, so that none can meet a descriptor that has been reused.
	descriptor int
	closed     chan struct{}
	shut       atomic.Bool // Says the same, without a visit to the channel's memory.

	reading  sync.Mutex
	readable atomic.Bool
	hungUp   atomic.Bool // The end of the stream has arrived, and no further event will say so.
	taken    int         // In this turn on the poller's thread.

	writing    sync.Mutex
	spill      []byte // Written, but not yet taken by the kernel.
	writeError error
	backlogged atomic.Bool
	hasty      atomic.Bool // See NeverWait.

	footprint prefetch.Footprint
}

// side is the reading or the writing half of a connection.
type side struct {
	conn     *Conn
	bell     chan struct{}
	step     atomic.Pointer[func() bool] // Not nil while the side is lent.
	lent     func() bool                 // What step points to.
	queued   atomic.Bool
	returned func() // Is called on the poller's thread when the loan ends.

	timing  sync.Mutex
	timer   *time.Timer
	expired atomic.Bool
}

func newConn(p *poller, descriptor int, like net.Conn) *Conn {
	c := &Conn{poller: p, descriptor: descriptor, local: like.LocalAddr(), remote: like.RemoteAddr(), closed: make(chan struct{})}
	for _, s := range [...]*side{&c.in, &c.out} {
		s.conn, s.bell = c, make(chan struct{}, 1)
	}
	return c
}

// wake tells whoever has a side that something has changed.
func (c *Conn) wake(s *side) {
	if s.step.Load() == nil {
		ring(s.bell)
	} else if !s.queued.Swap(true) {
		c.poller.schedule(s)
	}
}

func (c *Conn) lend(s *side, step func() bool, returned func()) {
	s.returned = returned
	s.lent = step
	s.step.Store(&s.lent)
	c.wake(s)
}

func (c *Conn) lendAndWait(s *side, step func() bool) {
	returned := make(chan struct{})
	c.lend(s, step, func() { close(returned) })
	<-returned
}

// serve gives a lent side its turn on the poller's thread.
func (s *side) serve() {
	s.queued.Store(false)
	c, step := s.conn, s.step.Load()
	switch {
	case step == nil:
		ring(s.bell)
		return
	case s == &c.in:
		c.taken = 0
	case c.backlogged.Load() && c.trouble(s) == nil:
		return
	}
	if s == &c.out && c.trouble(s) != nil || !(*step)() {
		s.step.Store(nil)
		s.returned()
	}
}

func (c *Conn) trouble(s *side) error {
	if c.shut.Load() {
		return net.ErrClosed
	}
	if s.expired.Load() {
		return os.ErrDeadlineExceeded
	}
	return nil
}

// call makes a system call on the descriptor, unless the connection is closed.
func (c *Conn) call(system func(descriptor int, data []byte) (int, error), data []byte) (int, error) {
	c.use.RLock()
	defer c.use.RUnlock()
	if c.descriptor < 0 {
		return 0, net.ErrClosed
	}
	return system(c.descriptor, data)
}

// Control is as for a syscall.RawConn.
func (c *Conn) Control(use func(descriptor uintptr)) error {
	_, err := c.call(func(descriptor int, _ []byte) (int, error) {
		use(uintptr(descriptor))
		return 0, nil
	}, nil)
	return err
}

// Read implements net.Conn.
func (c *Conn) Read(buffer []byte) (int, error) {
	c.reading.Lock()
	defer c.reading.Unlock()
	for lent := c.in.step.Load() != nil; len(buffer) > 0; {
		if err := c.trouble(&c.in); err != nil {
			return 0, err
		}
		if lent && c.taken >= turnBytes {
			c.poller.behind = true
			c.wake(&c.in)
			return 0, ErrWouldBlock
		}
		if c.readable.Swap(false) || c.hungUp.Load() {
			if count, err := c.readOnce(buffer); !errors.Is(err, ErrWouldBlock) {
				return count, err
			}
		}
		if lent {
			return 0, ErrWouldBlock
		}
		select {
		case <-c.in.bell:
		case <-c.closed:
		}
	}
	return 0, nil
}

// readOnce takes a short read to mean that the kernel has no more, which saves the call that would confirm it.
func (c *Conn) readOnce(buffer []byte) (int, error) {
	count, err := c.call(receive, buffer)
	if c.taken += count; count == len(buffer) {
		c.readable.Store(true)
	} else if count == 0 && err == nil {
		err = io.EOF
	}
	return count, err
}

// Write implements net.Conn.
func (c *Conn) Write(data []byte) (int, error) {
	if err := c.trouble(&c.out); err != nil {
		return 0, err
	}
	c.writing.Lock()
	if rest := data; len(c.spill) > 0 {
		c.spill = append(c.spill, rest...)
	} else if rest = c.push(rest); len(rest) > 0 {
		c.spill = append([]byte(nil), rest...)
		c.backlogged.Store(true)
	}
	err := c.writeError
	c.writing.Unlock()
	if err == nil && c.out.step.Load() == nil && !c.hasty.Load() {
		err = c.drain()
	}
	if err != nil {
		return 0, err
	}
	return len(data), nil
}

// push returns what the kernel has no room for. After an error there is nothing left to send.
func (c *Conn) push(data []byte) []byte {
	for len(data) > 0 && c.writeError == nil {
		count, err := c.call(transmit, data)
		if errors.Is(err, ErrWouldBlock) {
			return data
		}
		data, c.writeError = data[count:], err
	}
	return nil
}

// flush is called when the kernel may have room again.
func (c *Conn) flush() {
	c.writing.Lock()
	defer c.writing.Unlock()
	if len(c.spill) > 0 {
		if c.spill = c.push(c.spill); c.spill == nil {
			c.backlogged.Store(false)
			c.wake(&c.out)
		}
	}
}

func (c *Conn) drain() error {
	defer ring(c.out.bell) // Another writer may be waiting for the same news.
	for c.backlogged.Load() {
		if err := c.trouble(&c.out); err != nil {
			return err
		}
		select {
		case <-c.out.bell:
		case <-c.closed:
		}
	}
	c.writing.Lock()
	defer c.writing.Unlock()
	return c.writeError
}

// CloseWrite ends the sending side.
func (c *Conn) CloseWrite() error {
	_, err := c.call(endTransmission, nil)
	return err
}

// SetLinger is as for a net.TCPConn, but the seconds may not be negative.
func (c *Conn) SetLinger(seconds int) error {
	_, err := c.call(func(descriptor int, _ []byte) (int, error) {
		linger := &syscall.Linger{Onoff: 1, Linger: int32(seconds)}
		return 0, syscall.SetsockoptLinger(descriptor, syscall.SOL_SOCKET, syscall.SO_LINGER, linger)
	}, nil)
	return err
}

// Close implements net.Conn.
func (c *Conn) Close() error {
	c.use.Lock()
	descriptor := c.descriptor
	c.descriptor = -1
	c.use.Unlock()
	if descriptor < 0 {
		return net.ErrClosed
	}
	c.shut.Store(true)
	close(c.closed)
	c.wake(&c.in)
	c.wake(&c.out)
	return c.poller.release(descriptor)
}

// LocalAddr implements net.Conn.
func (c *Conn) LocalAddr() net.Addr { return c.local }

// RemoteAddr implements net.Conn.
func (c *Conn) RemoteAddr() net.Addr { return c.remote }

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(at time.Time) error {
	return errors.Join(c.SetReadDeadline(at), c.SetWriteDeadline(at))
}

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(at time.Time) error { return c.in.setDeadline(at) }

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(at time.Time) error { return c.out.setDeadline(at) }

func (s *side) setDeadline(at time.Time) error {
	s.timing.Lock()
	defer s.timing.Unlock()
	if s.timer != nil {
		s.timer.Stop()
	}
	s.timer = nil
	past := !at.IsZero() && time.Until(at) <= 0
	if s.expired.Store(past); past {
		s.conn.wake(s)
	}
	if past || at.IsZero() {
		return nil
	}
	var timer *time.Timer
	timer = time.AfterFunc(time.Until(at), func() {
		s.timing.Lock()
		defer s.timing.Unlock()
		if s.timer == timer {
			s.expired.Store(true)
			s.conn.wake(s)
		}
	})
	s.timer = timer
	return nil
}
