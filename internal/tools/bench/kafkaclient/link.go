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

	"tideline/internal/net/poll"
	"tideline/internal/net/socket"
)

const (
	lengthBytes = 4
	headerBytes = 8 // Of a response: its length and its correlation number.
	// leastRead is the least room that is offered to the kernel.
	leastRead = 64 << 10
	// partBytes is about the size of a request's header, or of what it says of one partition.
	partBytes        = 64
	maxResponseBytes = 256 << 20
)

var (
	formatter  = kmsg.NewRequestFormatter(kmsg.FormatterClientID("tideline-bench"))
	started    = time.Now()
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
	firstAt  time.Time
	arrived  *socket.Buffer // The start of a response, or nil. Only the reading side touches it.

	mutex    sync.Mutex
	prepare  func()         // If not nil, is called whenever the link is about to write, and may send.
	outbox   *socket.Buffer // Nil if there is nothing to send.
	awaiting []func(body []byte)
	heardAt  time.Duration // Or when it began to await, if that was later.
}

func (c *Cluster) dial(
	ctx context.Context, address string, patience time.Duration, fail context.CancelCauseFunc,
) (*link, error) {
	dialing, cancel := context.WithTimeout(ctx, silenceLimit)
	defer cancel()
	connection, err := socket.Credentials{TLS: c.Credentials.TLS}.Over(func(ctx context.Context, to string) (net.Conn, error) {
		connection, err := socket.DialTCP(ctx, to)
		if err == nil && c.Pollers != nil {
			connection = c.Pollers.Adopt(connection)
		}
		return connection, err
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
// the response, and must not block. The body is only lent to it.
func (l *link) send(request kmsg.Request, aboutBytes int, then func(body []byte)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.awaiting) == 0 {
		l.heardAt = time.Since(started)
	}
	l.outbox = l.outbox.Grow(aboutBytes)
	l.outbox.Bytes, l.awaiting = formatter.AppendRequest(l.outbox.Bytes, request, 0), append(l.awaiting, then)
}

// ask waits for the response.
func ask[Response kmsg.Response](l *link, request kmsg.Request) (Response, error) {
	response, decoded := request.ResponseKind().(Response), make(chan error, 1)
	l.send(request, partBytes, func(body []byte) {
		if request.IsFlexible() && len(body) > 0 {
			body = body[1:] // The header's tagged fields, of which there are none.
		}
		decoded <- response.ReadFrom(slices.Clone(body))
	})
	l.duty.Ring()
	select {
	case err := <-decoded:
		return response, err
	case <-l.ctx.Done():
		return *new(Response), context.Cause(l.ctx)
	}
}

func (l *link) write() {
	l.duty.Run(l.socket, func() bool {
		l.mutex.Lock()
		prepare := l.prepare
		l.mutex.Unlock()
		if prepare != nil {
			prepare()
		}
		l.mutex.Lock()
		leaving := l.outbox
		l.outbox = nil
		l.mutex.Unlock()
		if leaving != nil {
			if _, err := l.socket.Write(leaving.Bytes); err != nil {
				l.fail(err)
			}
			leaving.Return()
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
	l.arrived = l.arrived.Grow(leastRead)
	held := l.arrived.Bytes
	count, err := l.socket.Read(held[len(held):cap(held)])
	if len(held) == 0 {
		l.firstAt = time.Now()
	}
	rest, lacking := held[:len(held)+count], 0
	for count > 0 && lacking == 0 && len(rest) >= headerBytes {
		length := lengthBytes + int(binary.BigEndian.Uint32(rest))
		if length < headerBytes || length > maxResponseBytes {
			return fmt.Errorf("a response claims %d bytes", length)
		}
		lacking = max(0, length-len(rest))
		if then := l.hear(lacking == 0); then != nil {
			then(rest[headerBytes:length])
			rest = rest[length:]
		} else if lacking == 0 {
			return errUnasked
		}
	}
	if l.arrived.Bytes = held[:len(rest)]; len(rest) == 0 {
		l.arrived.Return()
		l.arrived = nil
		return err
	}
	if cap(rest) < cap(held) {
		copy(l.arrived.Bytes, rest)
	}
	l.arrived = l.arrived.Grow(lacking)
	return err
}

// hear notes a sign of life. For a whole response it also returns who awaits that.
func (l *link) hear(whole bool) (then func([]byte)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.heardAt = time.Since(started); whole && len(l.awaiting) > 0 {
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
		left -= time.Since(started) - l.heardAt
	}
	l.mutex.Unlock()
	if left <= 0 {
		l.fail(errSilent)
	} else if l.ctx.Err() == nil {
		time.AfterFunc(left, l.watch)
	}
}
