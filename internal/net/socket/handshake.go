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
// handshakes. So a handshake begins only while few are at work. One that has begun never waits again, and the newest begins first.
// In any other order all of a long line run out of time together, and their work is wasted. See journal/measurements/headroom.md.
var (
	accepting = handshakeLine{mostWorking: max(2, runtime.GOMAXPROCS(0)/6)}
	// HTTP has a line of its own. A balancer's probe that waited behind the clients of the other doors would have it cut them all off.
	acceptingHTTP = handshakeLine{mostWorking: max(2, runtime.GOMAXPROCS(0)/12)}
	dialling      = handshakeLine{mostWorking: max(4, runtime.GOMAXPROCS(0)/2)} // A client's part takes three times as long.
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
	return accepting.accept(ctx, connection)
}

func (l *handshakeLine) accept(ctx context.Context, connection net.Conn) error {
	if secured, hasTLS := connection.(*tls.Conn); hasTLS {
		return (&handshake{line: l, ctx: ctx}).run(secured)
	}
	return nil
}

// ForHTTP is a listener whose connections have had their handshakes, since net/http would run any number at once. One whose
// handshake failed is passed on too, and gives the same error again. The context of each must end when it is closed.
func ForHTTP(listener net.Listener, contextOf func(net.Conn) context.Context) net.Listener {
	l := &shakenListener{Listener: listener, ready: make(chan net.Conn), ended: make(chan struct{})}
	go func() {
		defer close(l.ended)
		for {
			connection, err := listener.Accept()
			if l.err = err; err != nil {
				return
			}
			go l.shake(contextOf(connection), connection)
		}
	}()
	return l
}

type shakenListener struct {
	net.Listener
	ready chan net.Conn
	ended chan struct{}
	err   error // Why it has ended.
}

func (l *shakenListener) shake(ctx context.Context, connection net.Conn) {
	_ = acceptingHTTP.accept(ctx, connection)
	select {
	case l.ready <- connection:
	case <-l.ended:
		connection.Close()
	}
}

func (l *shakenListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.ready:
		return connection, nil
	case <-l.ended:
		return nil, l.err
	}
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
