package socket

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
)

// When thousands of clients connect at once, the goroutines of open connections would wait for a processor behind all of their
// h.line. So a handshake begins only while few are at work. One that has begun never waits again, and the newest begins first.
// In any other order all of a long line run out of time together, and their work is wasted. See journal/measurements/headroom.md.
var (
	accepting = handshakeLine{mostWorking: max(2, runtime.GOMAXPROCS(0)/6)}
	dialling  = handshakeLine{mostWorking: max(4, runtime.GOMAXPROCS(0)/2)} // A client's part takes three times as long.
)

type handshakeLine struct {
	mostWorking int

	mutex   sync.Mutex
	working int
	waiting list.List // A channel for each, which is closed once it counts as working.
}

// DialsWaiting is how many of the process's dials are waiting to begin their handshakes.
func DialsWaiting() int {
	dialling.mutex.Lock()
	defer dialling.mutex.Unlock()
	return dialling.waiting.Len()
}

// enter counts one more as working, when there is room for it or the context has ended.
func (l *handshakeLine) enter(ctx context.Context) {
	turn := make(chan struct{})
	l.mutex.Lock()
	place := l.waiting.PushBack(turn)
	l.mutex.Unlock()
	l.add(0)
	select {
	case <-turn:
	case <-ctx.Done():
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if place.Value != nil {
			l.admit(place)
		}
	}
}

func (l *handshakeLine) add(working int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.working += working; l.working < l.mostWorking && l.waiting.Len() > 0; {
		l.admit(l.waiting.Back())
	}
}

func (l *handshakeLine) admit(place *list.Element) {
	close(l.waiting.Remove(place).(chan struct{}))
	place.Value = nil
	l.working++
}

// handshake does not count as working while it may wait for the other side, so that a slow or silent one holds up nobody.
type handshake struct {
	line      *handshakeLine
	ctx       context.Context
	hasBegun  bool
	isWorking atomic.Bool
}

func (h *handshake) resume() {
	if h.hasBegun {
		h.line.add(1)
	} else {
		h.line.enter(h.ctx)
	}
	h.hasBegun = true
	h.isWorking.Store(true)
}

func (h *handshake) pause() {
	if h != nil && h.isWorking.Swap(false) {
		h.line.add(-1)
	}
}

func (h *handshake) run(secured *tls.Conn) error {
	cork := corkBeneath(secured)
	cork.handshake.Store(h)
	err := secured.HandshakeContext(h.ctx)
	h.pause()
	cork.handshake.Store(nil)
	return err
}

// AcceptHandshake does a server's side of TLS's handshake, if the connection has TLS. There must be a Cork beneath that.
func AcceptHandshake(ctx context.Context, connection net.Conn) error {
	if secured, hasTLS := connection.(*tls.Conn); hasTLS {
		return (&handshake{line: &accepting, ctx: ctx}).run(secured)
	}
	return nil
}

// Read implements net.Conn.
func (c *Cork) Read(buffer []byte) (int, error) {
	h := c.handshake.Load()
	h.pause()
	count, err := c.Conn.Read(buffer)
	if h != nil && err == nil {
		h.resume()
		if err := h.ctx.Err(); err != nil {
			return 0, err
		}
	}
	return count, err
}
