package socket

import (
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"tideline/internal/core/wire"
)

const (
	// writeBytes is how much is encoded before it is written. More would save few system calls.
	writeBytes = 256 << 10
	// lingerFor is how long a connection that is being turned away has to take in the reason.
	lingerFor = time.Second
)

// encoder is borrowed for the length of one Write, so an idle connection has none, and a write makes no garbage.
type encoder struct {
	coder wire.Coder
	bytes []byte
}

var encoders, bulkEncoders = sync.Pool{New: newEncoder}, sync.Pool{New: newEncoder}

func newEncoder() any { return new(encoder) }

func (e *encoder) add(message wire.Message) { e.bytes = e.coder.Encode(e.bytes, message) }

// Write encodes the messages and sends them in few system calls.
func Write[M wire.Message](destination io.Writer, messages ...M) error {
	e := encoders.Get().(*encoder)
	defer encoders.Put(e)
	e.bytes = e.bytes[:0]
	for i, message := range messages {
		e.add(message)
		if len(e.bytes) < writeBytes && i < len(messages)-1 {
			continue
		}
		if _, err := destination.Write(e.bytes); err != nil {
			return err
		}
		e.bytes = e.bytes[:0]
	}
	return nil
}

// WriteAtOnce encodes all of the messages and clears them before it writes, so that a write which blocks holds on to
// nothing that they point to. Bytes is about their size. Large buffers are kept apart, or each would be grown afresh.
func WriteAtOnce(destination net.Conn, messages []wire.Message, bytes int) error {
	pool := &encoders
	if bytes > writeBytes {
		pool = &bulkEncoders
	}
	e := pool.Get().(*encoder)
	defer pool.Put(e)
	e.bytes = slices.Grow(e.bytes[:0], bytes+bytes/8)
	for _, message := range messages {
		e.add(message)
	}
	clear(messages)
	return WriteCorked(destination, e.bytes)
}

// Complaint is what to tell the sender about a Reader's error, or nil if it is the connection that failed.
func Complaint(err error) *wire.Result {
	switch {
	case errors.Is(err, wire.ErrTooLarge):
		return &wire.Result{Code: wire.TooLarge, Detail: err.Error()}
	case errors.Is(err, wire.ErrNotARequest), errors.Is(err, wire.ErrMalformed):
		return &wire.Result{Code: wire.Invalid, Detail: err.Error()}
	}
	return nil
}

// HalfCloser is a connection that can end its sending side alone, as TCP and TLS can.
type HalfCloser interface{ CloseWrite() error }

// Linger ends the sending side and discards input for a moment. To close with input unread would reset the
// connection, and a reset can destroy the last message before the other side has read it.
func Linger(connection net.Conn) {
	if half, ok := connection.(HalfCloser); ok {
		half.CloseWrite()
	}
	connection.SetReadDeadline(time.Now().Add(lingerFor))
	io.Copy(io.Discard, innermost(connection))
}

// Reset makes the Close that follows abort the connection (a TCP RST) instead of ending it in order. A client can take an
// orderly end in place of its first answer for a wrong configuration: franz-go then fails the records that it has buffered.
func Reset(connection net.Conn) {
	if tcp, ok := innermost(connection).(interface{ SetLinger(seconds int) error }); ok {
		tcp.SetLinger(0)
	}
}

// innermost is the connection beneath any wrappers. A gate stops reading a stranger early, which would cut a linger
// short, and what is only discarded takes no memory.
func innermost(connection net.Conn) net.Conn {
	if wrapper, ok := connection.(interface{ NetConn() net.Conn }); ok {
		return innermost(wrapper.NetConn())
	}
	return connection
}
