package archive

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"syscall"
	"time"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sys/unix"
)

// progress ends a call's context once the call has been silent for too long.
type progress struct {
	limit   time.Duration
	silence *time.Timer
	cancel  context.CancelCauseFunc
}

func (p patience) untilSilent() (context.Context, *progress) {
	ctx, cancel := context.WithCancelCause(context.Background())
	limit := time.Duration(p)
	giveUp := func() { cancel(fmt.Errorf("nothing moved for %v: %w", limit, context.DeadlineExceeded)) }
	return ctx, &progress{limit, time.AfterFunc(limit, giveUp), cancel}
}

func (p *progress) note() { p.silence.Reset(p.limit) }

func (p *progress) end() {
	p.silence.Stop()
	p.cancel(nil)
}

// Write is told of bytes that have been received.
func (p *progress) Write(moved []byte) (int, error) {
	p.note()
	return len(moved), nil
}

// Read is how minio tells of bytes that it is sending.
func (p *progress) Read(moved []byte) (int, error) { return p.Write(moved) }

// unsentBytes bounds what the kernel takes of an upload before it can send it. It would otherwise take megabytes at once,
// and a slow link would seem silent while they drained. Bytes in flight do not count, so a long link is still filled.
const unsentBytes = 128 << 10

// Connections is how many one client of a store may have. That covers the requests of a replay, unless open files are scarce.
func Connections() int {
	const fewest, most = 64, 640
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // Then it is the fewest.
	return int(min(max(limit.Cur/32, fewest), most))
}

func newTransport(secure bool) (*http.Transport, error) {
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	dialer := net.Dialer{Timeout: time.Duration(defaultPatience), Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			// Where this fails, progress is only noted in larger steps.
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes)
		})
	}}
	transport.DialContext = dialer.DialContext
	// Requests come in bursts, and a new connection costs round trips.
	most := Connections()
	transport.MaxConnsPerHost, transport.MaxIdleConnsPerHost, transport.MaxIdleConns = most, most, most
	transport.WriteBufferSize = 32 << 10
	return transport, nil
}
