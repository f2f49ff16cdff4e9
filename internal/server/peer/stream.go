package peer

import (
	"net"
	"slices"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/net/socket"
)

const (
	// A field of inPlaceBytes or more is sent from where it lies. A shorter one costs less to copy than to point at.
	inPlaceBytes = 2 << 10
	// securedBytes is how much is encrypted at a time. The spool copies what the kernel has no room for, and no quota counts that.
	securedBytes = 63 << 10
)

// stream is one connection of a link. Its Write never blocks.
type stream struct {
	net.Conn
	spool      *socket.Spool // It is Conn, or lies beneath Conn's TLS.
	vouchedFor uint64        // See vouch.
	losses     lossMeter
	sampledAt  time.Time // When the losses last were.
}

// writeCopy never blocks, and is for a few bytes.
func (s *stream) writeCopy(envelopes []*wire.Envelope) error {
	buffer := socket.Borrow(directBytes)
	defer buffer.Return()
	var coder wire.Coder
	for _, envelope := range envelopes {
		buffer.Bytes = coder.Encode(buffer.Bytes, envelope)
	}
	return socket.WriteCorked(s.Conn, buffer.Bytes)
}

// writeInPlace waits for the kernel. Frames go to it, or to TLS, from the log's own memory.
func (s *stream) writeInPlace(envelopes []*wire.Envelope) error {
	scratch := socket.Borrow(4 << 10)
	defer scratch.Return()
	leastBytes := inPlaceBytes
	if s.isSecured() {
		leastBytes = securedBytes // Each piece takes a record and a system call of its own.
	}
	var pieces net.Buffers
	pieces, scratch.Bytes = wire.EncodePieces(scratch.Bytes, leastBytes, envelopes...)
	if err := s.spool.Wait(); err != nil {
		return err
	}
	if !s.isSecured() {
		_, err := pieces.WriteTo(s.spool.Conn)
		return err
	}
	for _, piece := range pieces {
		for part := range slices.Chunk(piece, securedBytes) {
			if err := socket.WriteCorked(s.Conn, part); err != nil {
				return err
			}
			if err := s.spool.Wait(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *stream) isSecured() bool { return s.Conn != net.Conn(s.spool) }
