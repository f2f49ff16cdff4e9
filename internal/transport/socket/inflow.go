package socket

import (
	"io"

	"tideline/internal/wire"
)

// An Inflow asks for four times as much as it last got, within these bounds, so that a quiet connection that blocks
// holds little memory and a busy one seldom needs two reads for a message.
const leastReadBytes, mostReadBytes = 4 << 10, 256 << 10

// Inflow decodes the messages of a trusted source where they land. Unlike a Reader's, their bytes are only lent.
type Inflow struct {
	source   io.Reader
	buffer   *Buffer // Nil after a read that failed with no message begun, which is how a poller leaves it.
	decoded  int     // How much of it has been.
	lastRead int
	coder    wire.Coder
	messages []wire.Message
}

// NewInflow reads from a source.
func NewInflow(source io.Reader) *Inflow { return &Inflow{source: source} }

// Next returns the messages that have wholly arrived, reading until there is one. They are good until the next call.
// With an error it returns those that came before the error. After poll.ErrWouldBlock it can be called again.
func (in *Inflow) Next() ([]wire.Message, error) {
	clear(in.messages)
	in.messages = in.messages[:0]
	for {
		unread, length := in.unread(), wire.MessageHeaderBytes
		var err error
		if len(unread) >= length {
			length, err = wire.MessageLength(unread)
		}
		switch {
		case err != nil:
		case length <= len(unread):
			err = in.decode(unread[:length])
		case len(in.messages) > 0:
			return in.messages, nil
		default:
			err = in.read(length)
		}
		if err != nil {
			return in.messages, err
		}
	}
}

func (in *Inflow) unread() []byte {
	if in.buffer == nil {
		return nil
	}
	return in.buffer.Bytes[in.decoded:]
}

func (in *Inflow) decode(data []byte) error {
	message, err := in.coder.Decode(data)
	if err == nil {
		in.messages, in.decoded = append(in.messages, message), in.decoded+len(data)
	}
	return err
}

// read reads once, into a buffer with room for the whole of the next message.
func (in *Inflow) read(length int) error {
	if in.buffer == nil || in.decoded > 0 || cap(in.buffer.Bytes) < length {
		fresh := Borrow(max(length, leastReadBytes, min(4*in.lastRead, mostReadBytes)))
		fresh.Bytes = append(fresh.Bytes, in.unread()...)
		in.buffer.Return()
		in.buffer, in.decoded = fresh, 0
	}
	held := in.buffer.Bytes
	count, err := in.source.Read(held[len(held):cap(held)])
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
