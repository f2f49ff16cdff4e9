package web

import (
	"log/slog"
	"net"
	"os"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tideline/internal/server/monitor"
)

// starvedListener fails its first accept, and then has no callers.
type starvedListener struct {
	hasFailed bool
	closing   sync.Once
	closed    chan struct{}
}

func (l *starvedListener) Accept() (net.Conn, error) {
	if !l.hasFailed {
		l.hasFailed = true
		return nil, &net.OpError{Op: "accept", Net: "tcp", Err: os.NewSyscallError("accept4", syscall.ENOBUFS)}
	}
	<-l.closed
	return nil, net.ErrClosed
}

func (l *starvedListener) Close() error {
	l.closing.Do(func() { close(l.closed) })
	return nil
}

func (l *starvedListener) Addr() net.Addr { return new(net.TCPAddr) }

func TestTheDoorOutlastsAFailedAccept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := &starvedListener{closed: make(chan struct{})}
		go Serve(t.Context(), listener, Options{Monitor: monitor.New(), Log: slog.New(slog.DiscardHandler)})
		select {
		case <-listener.closed:
			t.Errorf("the door closed its port after one ENOBUFS")
		case <-time.After(time.Minute):
		}
	})
}
