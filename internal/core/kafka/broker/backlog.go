package broker

import (
	"fmt"
	"time"
)

// lull is how long a connection must be silent to show that no old request waits in it. The client waits that long for
// its answer, so this and a round trip must be less than the shortest timeout that docs/kafka.md advises, which is 500 ms.
const lull = 250 * time.Millisecond

// backlog dates the requests of a client that may produce without waiting for any answer. Those can wait for any time in a
// connection that a frozen node has yet to accept, so the connection's age says nothing of theirs.
//
// They are therefore wire.Undated at first. If the log refuses one for that, the door holds the answer back until the connection
// has fallen silent. All that was waiting has been read by then, so what comes afterwards is no older than the connection.
// The answer asks for a retry, which a live client sends.
type backlog struct {
	lastArrival time.Duration
	drained     bool
}

// drainBacklog reports whether the lull has come. If not, it arranges to be asked again or hangs up.
func (c *Conn) drainBacklog() bool {
	switch end := c.backlog.lastArrival + lull; {
	case c.backlog.drained:
	case c.Full():
		// The connection is not being read, so its silence would prove nothing.
		c.hangUp(fmt.Errorf("%w: it cannot tell how long this connection's requests have waited", ErrUnavailable))
	case c.now < end:
		c.effects.WakeAt = end
	default:
		c.backlog.drained = true
	}
	return c.backlog.drained
}
