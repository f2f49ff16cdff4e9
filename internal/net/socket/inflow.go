package socket

import (
	"io"
	"sync"

	"tideline/internal/core/wire"
)

// An Inflow asks for four times as much as it last got, within these bounds, so that a quiet connection that blocks
// holds little memory and a busy one seldom needs two reads for a message.
const leastReadBytes, mostReadBytes = 4 << 10, 256 << 10

// Inflow decodes the messages of a trusted source where they land. Unlike a Reader's, they are only lent.
type Inflow struct {
	buffer   *Buffer // Nil after a read that failed with no message begun, which is how a poller leaves it.
	decoded  int     // How much of it has been.
	lastRead int
}

var spareSlates = sync.Pool{New: func() any { return new(wire.Slate) }}

// Drain shows all the messages that came together to handle, again and again, until there is an error. A Result or an
// Entries is good only during that call. After poll.ErrWouldBlock, Drain can be called again.
func (in *Inflow) Drain(source io.Reader, handle func([]wire.Message)) error {
	for {
		slate := spareSlates.Get().(*wire.Slate)
		length, err := in.decode(slate)
		if len(slate.Messages) > 0 {
			handle(slate.Messages)
		}
		slate.Wipe()
		if spareSlates.Put(slate); err == nil {
			err = in.read(source, length)
		}
		if err != nil {
			return err
		}
	}
}

// decode takes the messages that have wholly arrived, and returns how much of the next must.
func (in *Inflow) decode(slate *wire.Slate) (length int, err error) {
	for unread := in.unread(); len(unread) >= wire.MessageHeaderBytes; unread = in.unread() {
		if length, err = wire.MessageLength(unread); err != nil || length > len(unread) {
			return length, err
		}
		if err := slate.Add(unread[:length]); err != nil {
			return 0, err
		}
		in.decoded += length
	}
	return wire.MessageHeaderBytes, nil
}

func (in *Inflow) unread() []byte {
	if in.buffer == nil {
		return nil
	}
	return in.buffer.Bytes[in.decoded:]
}

// read reads once, into a buffer with room for the whole of the next message.
func (in *Inflow) read(source io.Reader, length int) error {
	if in.buffer == nil || in.decoded > 0 || cap(in.buffer.Bytes) < length {
		fresh := Borrow(max(length, leastReadBytes, min(4*in.lastRead, mostReadBytes)))
		fresh.Bytes = append(fresh.Bytes, in.unread()...)
		in.buffer.Return()
		in.buffer, in.decoded = fresh, 0
	}
	held := in.buffer.Bytes
	count, err := source.Read(held[len(held):cap(held)])
	if count > 0 {
		in.buffer.Bytes, in.lastRead = held[:len(held)+count], len(held)+count
		return nil // A source repeats its error.
	}
	if len(held) == 0 {
		in.buffer.Return()
		in.buffer = nil
	}
	return err
}
