package socket

import (
	"bytes"
	"errors"
	"io"
	"sync"

	"tideline/internal/transport/poll"
	"tideline/internal/wire"
)

const (
	quietBytes = 2 << 10  // The buffer that every connection keeps.
	busyBytes  = 64 << 10 // The buffer that a connection borrows while its reads are large.
)

var busyBuffers = sync.Pool{New: func() any { return new([busyBytes]byte) }}

// Reader decodes the messages on a connection. Each message gets memory of its own, so that whoever keeps one keeps
// no more than twice its size.
type Reader struct {
	source    io.Reader
	allowance *Allowance
	unread    []byte
	busy      bool // Whether the last read would have filled the quiet buffer.
	borrowed  *[busyBytes]byte
	coder     wire.Coder
	quiet     [quietBytes]byte
}

// NewReader reads from a source. A nil allowance trusts the source to send what its headers announce.
func NewReader(source io.Reader, allowance *Allowance) *Reader {
	return &Reader{source: source, allowance: allowance}
}

// Batch returns the next message and any that have wholly arrived behind it, reusing the memory of an earlier
// result. With an error it returns the messages that came before the error.
func (r *Reader) Batch(spent []wire.Message) ([]wire.Message, error) {
	batch := spent[:0]
	for len(batch) == 0 || r.Ready() {
		message, err := r.Next()
		if err != nil {
			return batch, err
		}
		batch = append(batch, message)
	}
	return batch, nil
}

// Arrived is Batch for a poller's thread, where nothing may block. It reads until poll.ErrWouldBlock, which it returns,
// or until the next message is large or is not admitted, when it returns no error and leaves that message for Batch.
func (r *Reader) Arrived(spent []wire.Message, admit func(length int) bool) ([]wire.Message, error) {
	for batch := spent[:0]; ; {
		length, err := r.Length()
		if err != nil || length > busyBytes || !admit(length) {
			return batch, err
		}
		message, err := r.Next()
		if err != nil {
			return batch, err
		}
		batch = append(batch, message)
	}
}

// Ready reports whether Next can return without touching the connection.
func (r *Reader) Ready() bool {
	if len(r.unread) < wire.MessageHeaderBytes {
		return false
	}
	length, err := wire.MessageLength(r.unread)
	return err != nil || length <= len(r.unread)
}

// Length waits for the next message's header and returns the size of the message, which stays unread.
func (r *Reader) Length() (int, error) {
	header, err := r.Peek(wire.MessageHeaderBytes)
	if err != nil {
		return 0, err
	}
	return wire.MessageLength(header)
}

// Peek waits for a few bytes, which stay unread. With Take, it serves protocols that frame their messages otherwise.
func (r *Reader) Peek(length int) ([]byte, error) {
	err := r.fill(length)
	return r.unread, err
}

// Next returns the next message.
func (r *Reader) Next() (wire.Message, error) {
	length, err := r.Length()
	if err != nil {
		return nil, err
	}
	if length <= busyBytes {
		if err := r.fill(length); err != nil {
			return nil, err
		}
		if data := r.unread[:length]; wire.HoldsAppend(data) {
			r.unread = r.unread[length:]
			return refill(&r.coder, data)
		}
	}
	data, err := r.Take(length)
	if err != nil {
		return nil, err
	}
	return r.coder.Decode(data)
}

// Take returns the next bytes, in memory of their own.
func (r *Reader) Take(length int) ([]byte, error) {
	if length > busyBytes {
		return r.takeLarge(length)
	}
	if err := r.fill(length); err != nil {
		return nil, err
	}
	data := bytes.Clone(r.unread[:length])
	r.unread = r.unread[length:]
	return data, nil
}

// fill reads until at least need bytes are unread.
func (r *Reader) fill(need int) error {
	if len(r.unread) >= need {
		return nil
	}
	buffer := r.quiet[:]
	large := r.busy || need > quietBytes
	if large {
		if r.borrowed == nil {
			r.borrowed = busyBuffers.Get().(*[busyBytes]byte)
		}
		buffer = r.borrowed[:]
	}
	kept := copy(buffer, r.unread)
	if !large && r.borrowed != nil {
		busyBuffers.Put(r.borrowed)
		r.borrowed = nil
	}
	count, err := io.ReadAtLeast(r.source, buffer[kept:], need-kept)
	if r.unread = buffer[:kept+count]; count > 0 {
		r.busy = kept+count >= quietBytes
	}
	if len(r.unread) == 0 && r.borrowed != nil && errors.Is(err, poll.ErrWouldBlock) {
		busyBuffers.Put(r.borrowed) // The poller's next connection then gets one that is still in the processor's cache.
		r.borrowed, r.unread = nil, nil
	}
	return err
}

// takeLarge reads straight into the message's own memory. For a source that is not trusted, that memory grows only
// as bytes arrive, so a header that promises much and delivers nothing costs little.
func (r *Reader) takeLarge(length int) ([]byte, error) {
	claim := claim{allowance: r.allowance}
	defer claim.release()
	data := r.unread
	r.unread, r.busy = nil, false
	for len(data) < length {
		size := length
		if r.allowance != nil {
			size = min(length, max(4*len(data), busyBytes))
			claim.growTo(size)
		}
		grown := make([]byte, size)
		if _, err := io.ReadFull(r.source, grown[copy(grown, data):]); err != nil {
			return nil, err
		}
		data = grown
	}
	return data, nil
}
