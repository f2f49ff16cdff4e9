package peer

import (
	"net"
	"testing"

	"tideline/internal/net/socket"
)

// crowded is a connection that takes nothing without blocking.
type crowded struct {
	net.Conn
	largest, total int
}

func (c *crowded) Write(data []byte) (int, error) {
	c.largest, c.total = max(c.largest, len(data)), c.total+len(data)
	return len(data), nil
}

// No quota counts that copy, and the leader would hold one for each follower.
func TestALargeFrameIsNotCopiedIntoTheSpool(t *testing.T) {
	connection, frame := new(crowded), make([]byte, 8<<20+1)
	spool := socket.NewSpool(connection)
	written, err := blocking{&stream{Conn: spool, spool: spool}}.Write(frame)
	if err != nil || written != len(frame) || connection.total != len(frame) || connection.largest > 64<<10 {
		t.Errorf("%d bytes were written and %d sent, and the spool held %d: %v", written, connection.total, connection.largest, err)
	}
}
