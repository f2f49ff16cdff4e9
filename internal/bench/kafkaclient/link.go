package kafkaclient

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"tideline/internal/transport/poll"
	"tideline/internal/transport/socket"
)

const (
	lengthBytes = 4
	headerBytes = 8 // Of a response: its length and its correlation number.
	// leastRead is the least room that is offered to the kernel.
	leastRead        = 4 << 10
	maxResponseBytes = 256 << 20
)

var (
	pollers    = poll.NewGroup(8)
	formatter  = kmsg.NewRequestFormatter(kmsg.FormatterClientID("tideline-bench"))
	errSilent  = errors.New("it is silent")
	errUnasked = errors.New("it answered what nobody asked")
)

// brokerError is the failure of a connection.
type brokerError struct {
	address string
	cause   error
}

func (e *brokerError) Error() string { return fmt.Sprintf("the broker at %s: %v", e.address, e.cause) }

// link is a connection to one broker. It lasts as long as its context, which it ends if it fails.
type link struct {
	ctx      context.Context
	fail     func(error)
	socket   net.Conn
	duty     *poll.Duty
	patience time.Duration
	arrived  []byte // Only the reading side touches this.

	mutex    sync.Mutex
	prepare  func() // If not nil, is called whenever the link is about to write, and may send.
	outbox   []byte
	awaiting []func(body []byte)
	heardAt  time.Time // Or when it began to await, if that was later.
}

func (c *Cluster) dial(
	ctx context.Context, address string, patience time.Duration, fail context.CancelCauseFunc,
) (*link, error) {
	dialing, cancel := context.WithTimeout(ctx, silenceLimit)
	defer cancel()
	connection, err := socket.Credentials{TLS: c.Credentials.TLS}.Over(func(ctx context.Context, to string) (net.Conn, error) {
		connection, err := socket.DialTCP(ctx, to)
		return pollers.Adopt(connection), err
	})(dialing, address)
	if err != nil {
		return nil, &brokerError{address, err}
	}
	l := &link{ctx: ctx, socket: connection, duty: poll.NewDuty(), patience: patience}
	l.fail = func(err error) { fail(&brokerError{address, err}) }
	context.AfterFunc(ctx, func() {
		_ = connection.Close() // This frees both sides, and its error tells nobody anything.
		l.duty.Ring()
	})
	go l.read()
	go l.write()
	l.watch()
	if c.Credentials.User != "" {
		err = l.logIn(scram.Auth{User: c.Credentials.User, Pass: c.Credentials.Password})
	}
	return l, err
}

func (l *link) logIn(auth scram.Auth) error {
	mechanism := auth.AsSha256Mechanism()
	_, err := ask[*kmsg.SASLHandshakeResponse](l, &kmsg.SASLHandshakeRequest{Version: 1, Mechanism: mechanism.Name()})
	if err != nil {
		return err
	}
	exchange, token, err := mechanism.Authenticate(l.ctx, "")
	for done := false; !done && err == nil; {
		var answer *kmsg.SASLAuthenticateResponse
		if answer, err = ask[*kmsg.SASLAuthenticateResponse](l, &kmsg.SASLAuthenticateRequest{SASLAuthBytes: token}); err != nil {
			break
		}
		if err = kerr.ErrorForCode(answer.ErrorCode); err == nil {
			done, token, err = exchange.Challenge(answer.SASLAuthBytes)
		}
	}
	return err
}

// send queues a request, which leaves once the duty is rung. Unless the link fails, then is called with the body of
// the response, and must not block. The body is valid until the link's next response begins to arrive.
func (l *link) send(request kmsg.Request, then func(body []byte)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.awaiting) == 0 {
		l.heardAt = time.Now()
	}
	l.outbox, l.awaiting = formatter.AppendRequest(l.outbox, request, 0), append(l.awaiting, then)
}

// ask waits for the response.
func ask[Response kmsg.Response](l *link, request kmsg.Request) (Response, error) {
	response, decoded := request.ResponseKind().(Response), make(chan error, 1)
	l.send(request, func(body []byte) { decoded <- response.ReadFrom(slices.Clone(body)) })
	l.duty.Ring()
	select {
	case err := <-decoded:
		return response, err
	case <-l.ctx.Done():
		return *new(Response), context.Cause(l.ctx)
	}
}

func (l *link) write() {
	var leaving []byte
	l.duty.Run(l.socket, func() bool {
		l.mutex.Lock()
		prepare := l.prepare
		l.mutex.Unlock()
		if prepare != nil {
			prepare()
		}
		l.mutex.Lock()
		leaving, l.outbox = l.outbox, leaving[:0]
		l.mutex.Unlock()
		if len(leaving) > 0 {
			if _, err := l.socket.Write(leaving); err != nil {
				l.fail(err)
			}
		}
		return l.ctx.Err() == nil
	})
}

func (l *link) read() {
	var err error
	readAll := func() bool {
		for err = nil; err == nil; {
			err = l.readSome()
		}
		return errors.Is(err, poll.ErrWouldBlock)
	}
	if poll.LendReads(l.socket, readAll); err == nil {
		readAll() // There is no poller.
	}
	l.fail(err)
}

func (l *link) readSome() error {
	l.arrived = slices.Grow(l.arrived, leastRead)
	count, err := l.socket.Read(l.arrived[len(l.arrived):cap(l.arrived)])
	if count == 0 {
		return err
	}
	rest := l.arrived[:len(l.arrived)+count]
	for len(rest) >= headerBytes {
		length := lengthBytes + int(binary.BigEndian.Uint32(rest))
		if length < headerBytes || length > maxResponseBytes {
			return fmt.Errorf("a response claims %d bytes", length)
		}
		then := l.hear(length <= len(rest))
		if length > len(rest) {
			l.arrived = slices.Grow(l.keep(rest), length-len(rest))
			return err
		}
		if then == nil {
			return errUnasked
		}
		then(rest[headerBytes:length])
		rest = rest[length:]
	}
	l.arrived = l.keep(rest)
	return err
}

// keep moves the start of a response to the front of the buffer, unless it is there.
func (l *link) keep(rest []byte) []byte {
	if cap(rest) == cap(l.arrived) {
		return rest
	}
	return append(l.arrived[:0], rest...)
}

// hear notes a sign of life. For a whole response it also returns who awaits that.
func (l *link) hear(whole bool) (then func([]byte)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.heardAt = time.Now(); whole && len(l.awaiting) > 0 {
		then = l.awaiting[0]
		l.awaiting = slices.Delete(l.awaiting, 0, 1)
	}
	return then
}

// watch fails the link if its broker goes silent.
func (l *link) watch() {
	left := l.patience
	l.mutex.Lock()
	if len(l.awaiting) > 0 {
		left -= time.Since(l.heardAt)
	}
	l.mutex.Unlock()
	if left <= 0 {
		l.fail(errSilent)
	} else if l.ctx.Err() == nil {
		time.AfterFunc(left, l.watch)
	}
}
