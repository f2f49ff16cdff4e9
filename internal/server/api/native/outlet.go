package native

import (
	"net"
	"slices"
	"sync/atomic"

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
	// predatesStamps says that the client is from before wire.StampsProtocolVersion.
	predatesStamps atomic.Bool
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
		more = entryBytes(o.replies) <= bulkyBytes && o.firstUnreadable() < 0 && o.write()
	}
	return more
}

// writeBulky writes what made writeSmall stop. If nothing did, or the write fails, it ends the session and reports false.
func (o *outlet) writeBulky() (open bool) {
	if len(o.replies) > 0 && o.writeReadably() {
		return true
	}
	o.client.End(nil)
	close(o.ended)
	return false
}

func (o *outlet) write() bool {
	open := o.send(o.replies...)
	o.replies = o.replies[:0]
	return open
}

func (o *outlet) send(replies ...wire.Message) bool {
	return len(replies) == 0 || socket.WriteAtOnce(o.connection, replies, entryBytes(replies)) == nil
}

// firstUnreadable is the place of the first reply that the client is too old for, or -1.
func (o *outlet) firstUnreadable() int {
	if !o.predatesStamps.Load() {
		return -1
	}
	return slices.IndexFunc(o.replies, func(reply wire.Message) bool {
		entries, ok := reply.(*wire.Entries)
		return ok && entries.HasStamped()
	})
}

// writeReadably rewrites those replies. That may expand and compress megabytes, so it is not for a poller.
func (o *outlet) writeReadably() bool {
	for at := o.firstUnreadable(); at >= 0; at = o.firstUnreadable() {
		entries := o.replies[at].(*wire.Entries)
		if !o.send(o.replies[:at]...) {
			return false
		}
		o.replies = slices.Delete(o.replies, 0, at+1)
		counted := entries.Size()
		for piece := range entries.Unstamped {
			if o.client.Resized(entries.ID, piece.Size()-counted); !o.send(piece) {
				return false
			}
			counted = 0
		}
	}
	return o.write()
}

func entryBytes(replies []wire.Message) (bytes int) {
	for _, reply := range replies {
		if entries, ok := reply.(*wire.Entries); ok {
			bytes += entries.Size()
		}
	}
	return bytes
}
