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

// Buffers are borrowed for the length of one Write, so an idle connection has none.
var writeBuffers, bulkBuffers = sync.Pool{New: newBuffer}, sync.Pool{New: newBuffer}

func newBuffer() any { return new([]byte) }

// Write encodes the messages and sends them in few system calls.
func Write[M wire.Message](destination io.Writer, messages ...M) error {
	buffer := writeBuffers.Get().(*[]byte)
	defer writeBuffers.Put(buffer)
	*buffer = (*buffer)[:0]
	for i, message := range messages {
		*buffer = wire.Encode(*buffer, message)
		if len(*buffer) < writeBytes && i < len(messages)-1 {
			continue
		}
		if _, err := destination.Write(*buffer); err != nil {
			return err
		}
		*buffer = (*buffer)[:0]
	}
	return nil
}

// WriteAtOnce encodes all of the messages and clears them before it writes, so that a write which blocks holds on to
// nothing that they point to. Bytes is about their size. Large buffers are kept apart, or each would be grown afresh.
func WriteAtOnce(destination net.Conn, messages []wire.Message, bytes int) error {
	pool := &writeBuffers
	if bytes > writeBytes {
		pool = &bulkBuffers
	}
	buffer := pool.Get().(*[]byte)
	defer pool.Put(buffer)
	*buffer = slices.Grow((*buffer)[:0], bytes+bytes/8)
	var coder wire.Coder
	for _, message := range messages {
		*buffer = coder.Encode(*buffer, message)
	}
	clear(messages)
	return WriteCorked(destination, *buffer)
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
