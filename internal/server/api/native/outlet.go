package native

import (
	"net"

	"tideline/internal/core/wire"
	"tideline/internal/net/poll"
	"tideline/internal/net/socket"
	"tideline/internal/server/session"
)

// bulkyBytes of entries take a poller about a fifth of a millisecond.
const bulkyBytes = 256 << 10

// outlet is the writing side of a connection. It leaves small replies to a poller, if there is one. A goroutine takes those
// that would keep the poller's other connections waiting, as a replay's do.
type outlet struct {
	connection net.Conn
	client     *session.Session
	duty       *poll.Duty
	replies    []wire.Message // Taken from the session, and not yet written.
	ended      chan struct{}
}

// leave reports false if the connection has no poller.
func (o *outlet) leave() bool {
	return o.duty.Leave(o.connection, o.writeSmall, func() {
		if o.writeBulky() {
			o.leave()
		}
	})
}

func (o *outlet) run() {
	for open := true; open; open = o.writeBulky() {
		o.duty.Run(o.connection, o.writeSmall)
	}
}

func (o *outlet) writeSmall() (more bool) {
	for more = len(o.replies) == 0; more && !o.duty.Backlogged(); {
		if o.replies, more = o.client.Borrow(o.replies, bulkyBytes); len(o.replies) == 0 {
			break
		}
		more = entryBytes(o.replies) <= bulkyBytes && o.write()
	}
	return more
}

// writeBulky writes what made writeSmall stop. If nothing did, or the write fails, it ends the session and reports false.
func (o *outlet) writeBulky() (open bool) {
	if len(o.replies) > 0 && o.write() {
		return true
	}
	o.client.End(nil)
	close(o.ended)
	return false
}

func (o *outlet) write() bool {
	err := socket.WriteAtOnce(o.connection, o.replies, entryBytes(o.replies))
	o.replies = o.replies[:0]
	return err == nil
}

func entryBytes(replies []wire.Message) (bytes int) {
	for _, reply := range replies {
		if entries, ok := reply.(*wire.Entries); ok {
			bytes += entries.Size()
		}
	}
	return bytes
}
