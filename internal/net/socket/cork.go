package socket

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
)

// Cork is a connection to put beneath TLS, which writes each record of 16 KiB by itself. Each write is a system call, and
// wakes the other end, so [WriteCorked] joins them.
type Cork struct {
	net.Conn
	handshake atomic.Pointer[handshake] // Nil unless one is under way.

	mutex  sync.Mutex // Held through each write, since TLS may write an alert while it reads.
	corked *Buffer
}

// Write implements net.Conn.
func (c *Cork) Write(data []byte) (int, error) {
	c.handshake.Load().pause()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.corked == nil {
		return c.Conn.Write(data)
	}
	c.corked = c.corked.Grow(len(data))
	c.corked.Bytes = append(c.corked.Bytes, data...)
	return len(data), nil
}

// NetConn is the connection beneath.
func (c *Cork) NetConn() net.Conn { return c.Conn }

// CloseWrite implements HalfCloser.
func (c *Cork) CloseWrite() error {
	if half, ok := c.Conn.(HalfCloser); ok {
		return half.CloseWrite()
	}
	return errors.ErrUnsupported
}

// recordBytes is the most that one record of TLS holds.
const recordBytes = 16 << 10

// WriteCorked writes to a connection, with few system calls if there is a Cork beneath it. One goroutine at a time may call it.
func WriteCorked(connection net.Conn, data []byte) error {
	var cork *Cork
	if len(data) > recordBytes {
		cork = corkBeneath(connection)
	}
	if cork == nil {
		_, err := connection.Write(data)
		return err
	}
	for len(data) > 0 {
		piece := data[:min(len(data), writeBytes-recordBytes)] // With TLS's own bytes, that fits a buffer of writeBytes.
		data = data[len(piece):]
		cork.hold(len(piece) + len(piece)/256)
		_, err := connection.Write(piece)
		if err = errors.Join(err, cork.release()); err != nil {
			return err
		}
	}
	return nil
}

func corkBeneath(connection net.Conn) *Cork {
	for {
		switch layer := connection.(type) {
		case *Cork:
			return layer
		case interface{ NetConn() net.Conn }:
			connection = layer.NetConn()
		default:
			return nil
		}
	}
}

func (c *Cork) hold(bytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.corked = Borrow(bytes)
}

func (c *Cork) release() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, err := c.Conn.Write(c.corked.Bytes)
	c.corked.Return()
	c.corked = nil
	return err
}
