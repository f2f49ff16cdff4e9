package socket

import (
	"net"
	"syscall"
)

// Segments is TCP's count of what one end of a connection has sent.
type Segments struct {
	Sent          uint32
	Retransmitted uint32
	Needless      uint32 // Retransmissions that the other end has since reported as duplicates.
}

// SegmentsOf looks through TLS and other wrappers for a connection's counts. They are zero if the system keeps none.
func SegmentsOf(connection net.Conn) Segments {
	switch c := connection.(type) {
	case interface{ Segments() Segments }:
		return c.Segments()
	case interface{ NetConn() net.Conn }:
		return SegmentsOf(c.NetConn())
	case syscall.Conn:
		var counts Segments
		raw, err := c.SyscallConn()
		if err == nil {
			_ = raw.Control(func(descriptor uintptr) { counts = segmentsOf(int(descriptor)) }) // It fails only once closed.
		}
		return counts
	}
	return Segments{}
}
