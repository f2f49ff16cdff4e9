package fault

import (
	"context"
	"errors"
	"net"
	"sync"

	"tideline/internal/net/poll"
	"tideline/internal/net/socket"
)

// Network subjects a network to the injector's faults. While the replica is isolated nothing crosses in either
// direction, not even the news that a connection has closed. What was sent meanwhile arrives afterwards if its
// connection has survived, just as TCP would deliver it. The one difference from a real partition is that the kernel
// still completes handshakes, so a dial to the replica succeeds and then hears nothing.
func (i *Injector) Network(healthy socket.Network) socket.Network { return network{healthy, i} }

// pass waits until the replica is connected, and reports false if the caller gave up first.
func (i *Injector) pass(giveUp <-chan struct{}) bool {
	_, healed := i.current()
	if healed == nil {
		return true
	}
	select {
	case <-healed:
		return true
	case <-giveUp:
		return false
	}
}

type network struct {
	healthy  socket.Network
	injector *Injector
}

func (n network) Listen(address string) (net.Listener, error) {
	healthy, err := n.healthy.Listen(address)
	if err != nil {
		return nil, err
	}
	return listener{healthy, n.injector}, nil
}

func (n network) Dial(ctx context.Context, address string) (net.Conn, error) {
	if !n.injector.pass(ctx.Done()) {
		return nil, ctx.Err()
	}
	return n.injector.wrap(n.healthy.Dial(ctx, address))
}

type listener struct {
	net.Listener
	injector *Injector
}

func (l listener) Accept() (net.Conn, error) { return l.injector.wrap(l.Listener.Accept()) }

func (i *Injector) wrap(healthy net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	return &connection{Conn: healthy, injector: i, closed: make(chan struct{})}, nil
}

type connection struct {
	net.Conn
	injector *Injector
	closed   chan struct{}
	closing  sync.Once
}

func (c *connection) Read(buffer []byte) (int, error) {
	if poll.IsCollected(c.Conn) { // To wait here would freeze the replica, and not isolate it.
		if _, healed := c.injector.current(); healed != nil {
			return 0, poll.ErrWouldBlock
		}
		return c.Conn.Read(buffer)
	}
	count, err := c.Conn.Read(buffer)
	if !c.injector.pass(c.closed) {
		return 0, net.ErrClosed
	}
	return count, err
}

func (c *connection) Write(data []byte) (int, error) {
	if !c.injector.pass(c.closed) {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(data)
}

// TryWrite is for socket.TryWrite.
func (c *connection) TryWrite(data []byte) (written int) {
	_, healed := c.injector.current()
	if healed != nil {
		return 0
	}
	return socket.TryWrite(c.Conn, data)
}

// NetConn is the connection beneath. If a poller serves that, isolation holds up the poller too, which harms only this
// replica's other connections.
func (c *connection) NetConn() net.Conn { return c.Conn }

func (c *connection) CloseWrite() error {
	half, ok := c.Conn.(socket.HalfCloser)
	if !ok {
		return errors.ErrUnsupported
	}
	if !c.injector.pass(c.closed) {
		return net.ErrClosed
	}
	return half.CloseWrite()
}

func (c *connection) Close() error {
	c.closing.Do(func() {
		close(c.closed)
		go func() {
			c.injector.pass(nil)
			c.Conn.Close()
		}()
	})
	return nil
}
