// Package socket moves wire messages over connections, in batches and with little memory for an idle connection.
package socket

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"syscall"
	"time"

	"tideline/internal/net/poll"
)

// Network makes every connection of a replica. Injected faults are a Network that wraps another.
type Network interface {
	Listen(address string) (net.Listener, error)
	// Dial connects to another replica.
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// deadAfter is how long bytes sent to a replica may go unacknowledged by its kernel before the connection is given
// up. Left to itself TCP doubles its pause between tries, and may stay silent for minutes after a partition heals.
const deadAfter = time.Second

// TCP is the real network.
type TCP struct {
	// Pollers, if set, watch the connections that are accepted.
	Pollers *poll.Group
	// Direct applies poll.Direct to the connections that are accepted, as it always is to those that are dialled.
	Direct bool
}

// Listen explains a busy port.
func (t TCP) Listen(address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if errors.Is(err, syscall.EADDRINUSE) {
		return nil, fmt.Errorf("cannot listen on %s: %w: stop the program that has the port, or choose another",
			address, syscall.EADDRINUSE)
	}
	switch {
	case err != nil:
		return nil, err
	case t.Pollers != nil:
		return adaptingListener{listener, t.Pollers.Adopt}, nil
	case t.Direct:
		return adaptingListener{listener, poll.Direct}, nil
	}
	return listener, nil
}

type adaptingListener struct {
	net.Listener
	adapt func(net.Conn) net.Conn
}

func (l adaptingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.adapt(connection), nil
}

// Dial makes a connection that breaks soon after the path does.
func (TCP) Dial(ctx context.Context, address string) (net.Conn, error) {
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		var err error
		controlErr := raw.Control(func(descriptor uintptr) { err = limitSilence(int(descriptor), deadAfter) })
		return errors.Join(controlErr, err)
	}}
	connection, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return poll.Direct(connection), nil
}

// Accept serves each connection on a goroutine of its own, and closes it afterwards. When the context ends it closes
// the listener and the connections, and returns.
func Accept(ctx context.Context, listener net.Listener, log *slog.Logger, serve func(net.Conn)) {
	AcceptLasting(ctx, listener, log, func(connection net.Conn, done func()) {
		defer done()
		serve(connection)
	})
}

// AcceptLasting is Accept for connections that outlast their first goroutine. Each stays open until its done is called.
func AcceptLasting(ctx context.Context, listener net.Listener, log *slog.Logger, serve func(connection net.Conn, done func())) {
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for persistent := Persistent(listener, log); ; {
		connection, err := persistent.Accept()
		if err != nil {
			return
		}
		forget := context.AfterFunc(ctx, func() { connection.Close() })
		go serve(connection, func() {
			forget()
			connection.Close()
		})
	}
}

// Persistent makes a listener whose Accept fails only once it is closed. Any other error is a want of descriptors or of the
// kernel's memory, or one caller's trouble, and those pass.
func Persistent(listener net.Listener, log *slog.Logger) net.Listener {
	return persistentListener{listener, log}
}

type persistentListener struct {
	net.Listener
	log *slog.Logger
}

func (l persistentListener) Accept() (net.Conn, error) {
	for isFirst := true; ; isFirst = false {
		connection, err := l.Listener.Accept()
		if err == nil || errors.Is(err, net.ErrClosed) {
			return connection, err
		}
		if isFirst {
			l.log.Warn("cannot accept connections", "address", l.Addr(), "error", err)
		}
		time.Sleep(20 * time.Millisecond)
	}
}
