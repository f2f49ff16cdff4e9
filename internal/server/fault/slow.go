package fault

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"tideline/internal/net/socket"
)

const (
	// packetBytes is the size of a packet on loopback.
	packetBytes = 64 << 10
	// windowBytes bounds what one connection has delayed, as TCP's window would.
	windowBytes = 4 << 20
	// retransmitTimeout is Linux's least.
	retransmitTimeout = 200 * time.Millisecond
	// baseRoundTrip stands in for the round trip of the healthy network.
	baseRoundTrip = time.Millisecond
	// burstTime is how far ahead of its limit a link may run, since a shorter sleep would last too long.
	burstTime = 2 * time.Millisecond
	// partingTime is how long a closed connection has to deliver what it has delayed.
	partingTime = 5 * time.Second
)

// Slowness is what is wrong with a machine's network. It applies to peers and clients alike.
type Slowness struct {
	// Delay is added to all that the machine sends.
	Delay time.Duration `json:"delay_ns"`
	// Loss is the share of packets that are lost, each way. No bytes are really lost: each such packet, and all that
	// follows it on its connection, is held for as long as TCP would take to send it again.
	Loss float64 `json:"loss"`
	// BytesPerSecond, unless it is zero, limits all connections together, each way.
	BytesPerSecond float64 `json:"bytes_per_s"`
}

// retransmitDelay draws how long a packet is held up by loss. TCP notices a loss when a later packet arrives, or else
// at its timeout. The gap before this packet stands in for the gap after it, which is not known yet.
func (s Slowness) retransmitDelay(gap time.Duration) time.Duration {
	if rand.Float64() >= s.Loss {
		return 0
	}
	return min(gap, retransmitTimeout) + 2*(baseRoundTrip+s.Delay)
}

// link is one direction of a machine's network, which its connections share.
type link struct {
	mutex  sync.Mutex
	freeAt time.Time
}

// reserve queues some bytes, and returns when the last of them will have passed.
func (l *link) reserve(bytes int, bytesPerSecond float64) time.Time {
	now := time.Now()
	if bytesPerSecond == 0 {
		return now
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.freeAt.Before(now) {
		l.freeAt = now
	}
	l.freeAt = l.freeAt.Add(time.Duration(float64(bytes) / bytesPerSecond * float64(time.Second)))
	return l.freeAt.Add(-burstTime)
}

// SlowNetwork subjects a network to Set.Slowness. Its connections block, so no poller may serve them.
func (i *Injector) SlowNetwork(healthy socket.Network) socket.Network { return slowNetwork{healthy, i} }

type slowNetwork struct {
	healthy  socket.Network
	injector *Injector
}

func (n slowNetwork) Listen(address string) (net.Listener, error) {
	healthy, err := n.healthy.Listen(address)
	if err != nil {
		return nil, err
	}
	return slowListener{healthy, n.injector}, nil
}

func (n slowNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	return n.injector.slowDown(n.healthy.Dial(ctx, address))
}

type slowListener struct {
	net.Listener
	injector *Injector
}

func (l slowListener) Accept() (net.Conn, error) { return l.injector.slowDown(l.Listener.Accept()) }

func (i *Injector) slowDown(healthy net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	c := &slowConnection{Conn: healthy, injector: i, closed: make(chan struct{})}
	c.changed.L = &c.mutex
	return c, nil
}

// slowConnection passes everything straight through while the machine is healthy.
type slowConnection struct {
	net.Conn
	injector *Injector
	closed   chan struct{}
	closing  sync.Once

	lastRead time.Time

	writing   sync.Mutex // Held for the whole of a Write.
	lastWrite time.Time
	lost      atomic.Uint32 // Packets that were written as if they had to be sent again.

	mutex        sync.Mutex
	changed      sync.Cond
	delayed      []packet // While there are any, a goroutine is sending them.
	delayedBytes int
	writeError   error
}

type packet struct {
	data []byte
	due  time.Time
}

func (c *slowConnection) slowness() Slowness {
	set, _ := c.injector.current()
	return set.Slowness
}

// sleepUntil reports false if the connection was closed first.
func (c *slowConnection) sleepUntil(at time.Time) bool {
	wait := time.Until(at)
	if wait <= 0 {
		return true
	}
	select {
	case <-time.After(wait):
		return true
	case <-c.closed:
		return false
	}
}

func (c *slowConnection) Read(buffer []byte) (int, error) {
	if c.slowness() != (Slowness{}) {
		buffer = buffer[:min(len(buffer), packetBytes)]
	}
	count, err := c.Conn.Read(buffer)
	gap := time.Since(c.lastRead)
	slowness := c.slowness() // The read may have waited since before the fault.
	if count > 0 && slowness != (Slowness{}) {
		passed := c.injector.inbound.reserve(count, slowness.BytesPerSecond)
		if !c.sleepUntil(passed.Add(slowness.retransmitDelay(gap))) {
			return 0, net.ErrClosed
		}
	}
	c.lastRead = time.Now()
	return count, err
}

// Write waits for the link and for room in the window, but not for the delay.
func (c *slowConnection) Write(data []byte) (written int, err error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	for written < len(data) {
		gap := time.Since(c.lastWrite)
		c.lastWrite = time.Now()
		slowness := c.slowness()
		if slowness == (Slowness{}) && c.idle() {
			count, err := c.Conn.Write(data[written:])
			return written + count, err
		}
		next := data[written:min(written+packetBytes, len(data))]
		if !c.sleepUntil(c.injector.outbound.reserve(len(next), slowness.BytesPerSecond)) {
			return written, net.ErrClosed
		}
		retransmitDelay := slowness.retransmitDelay(gap)
		if retransmitDelay > 0 {
			c.lost.Add(1)
		}
		due := time.Now().Add(slowness.Delay + retransmitDelay)
		if err := c.delay(packet{bytes.Clone(next), due}); err != nil {
			return written, err
		}
		written += len(next)
	}
	return written, nil
}

// Segments adds the pretended losses to TCP's counts, as real ones would be.
func (c *slowConnection) Segments() socket.Segments {
	counts := socket.SegmentsOf(c.Conn)
	counts.Sent += c.lost.Load()
	counts.Retransmitted += c.lost.Load()
	return counts
}

func (c *slowConnection) idle() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.delayed) == 0
}

func (c *slowConnection) delay(next packet) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.delayedBytes >= windowBytes {
		c.changed.Wait()
	}
	if c.writeError != nil {
		return c.writeError
	}
	c.delayed = append(c.delayed, next)
	c.delayedBytes += len(next.data)
	if len(c.delayed) == 1 {
		go c.sendDelayed(next)
	}
	return nil
}

// sendDelayed sends each packet when it is due, and ends when there are none.
func (c *slowConnection) sendDelayed(next packet) {
	for more := true; more; {
		time.Sleep(time.Until(next.due))
		_, err := c.Conn.Write(next.data)
		next, more = c.finishPacket(err)
	}
}

// finishPacket drops the oldest packet, or after an error all of them, and returns the next.
func (c *slowConnection) finishPacket(err error) (next packet, more bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer c.changed.Broadcast()
	c.delayedBytes -= len(c.delayed[0].data)
	c.delayed[0] = packet{}
	c.delayed = c.delayed[1:]
	if err != nil {
		c.writeError = err
		c.delayed = nil
		c.delayedBytes = 0
	}
	if len(c.delayed) == 0 {
		return packet{}, false
	}
	return c.delayed[0], true
}

func (c *slowConnection) awaitIdle() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.delayed) > 0 {
		c.changed.Wait()
	}
}

func (c *slowConnection) CloseWrite() error {
	half, ok := c.Conn.(socket.HalfCloser)
	if !ok {
		return errors.ErrUnsupported
	}
	c.awaitIdle()
	return half.CloseWrite()
}

// Close lets what has been written arrive first, as a kernel would.
func (c *slowConnection) Close() error {
	c.closing.Do(func() { close(c.closed) })
	if c.idle() {
		return c.Conn.Close()
	}
	c.Conn.SetReadDeadline(time.Now())
	c.Conn.SetWriteDeadline(time.Now().Add(partingTime))
	go func() {
		c.awaitIdle()
		c.Conn.Close()
	}()
	return nil
}
