// Package native is the door for Tideline's own protocol: it copies messages between sockets and sessions.
package native

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/net/poll"
	"tideline/internal/net/socket"
	"tideline/internal/server/security"
	"tideline/internal/server/session"
)

const (
	// bulkyBytes of entries take a poller about a fifth of a millisecond.
	bulkyBytes = 256 << 10
	// partingTimeout is how long a client has to take the last replies of a session that has ended.
	partingTimeout = time.Second
)

// Serve serves the clients of a gate until the context ends. Without security the keyring is nil.
func Serve(ctx context.Context, listener net.Listener, keyring *security.Keyring, hub *session.Hub, log *slog.Logger) {
	socket.Accept(ctx, listener, log, func(connection net.Conn) {
		reader := socket.NewReader(connection, nil) // A login is too short to need an allowance.
		if user := admit(connection, reader, keyring); user != nil {
			converse(connection, reader, user, hub)
		}
	})
}

func converse(connection net.Conn, reader *socket.Reader, user *security.User, hub *session.Hub) {
	client := hub.Open(user, func() {
		connection.SetReadDeadline(time.Now())
		connection.SetWriteDeadline(time.Now().Add(partingTimeout))
	})
	client.ChargeReader(reader)
	poll.ChargeTo(connection, user.Name)
	poll.NeverWait(connection)
	sent := make(chan struct{})
	go func() {
		defer close(sent)
		sendReplies(connection, client)
	}()
	requests := intake{connection: connection, reader: reader, client: client}
	client.End(complaintTo(user, requests.run()))
	reader.Close()
	<-sent
	client.Close()
	socket.Linger(connection)
}

// complaintTo says why a connection is being ended. With security, a message that only replicas may send is a matter of rights.
func complaintTo(user *security.User, err error) *wire.Result {
	if errors.As(err, new(wire.ProtocolError)) {
		return &wire.Result{Code: wire.WrongVersion, Detail: err.Error()}
	}
	complaint := socket.Complaint(err)
	loggedIn := user.Name != ""
	if loggedIn && errors.Is(err, wire.ErrNotARequest) {
		complaint.Code = wire.Denied
	}
	return complaint
}

// sendReplies leaves small replies to a poller, if there is one, and itself takes those that would keep the poller's
// other connections waiting, as a replay's do.
func sendReplies(connection net.Conn, client *session.Session) {
	defer client.End(nil)
	duty := poll.NewDuty()
	client.OnReply(duty.Ring)
	var replies []wire.Message
	write := func() bool {
		err := socket.WriteAtOnce(connection, replies, entryBytes(replies))
		replies = replies[:0]
		return err == nil
	}
	for {
		duty.Run(connection, func() (open bool) {
			for open = len(replies) == 0; open && !duty.Backlogged(); {
				if replies, open = client.Borrow(replies, bulkyBytes); len(replies) == 0 {
					break
				}
				open = entryBytes(replies) <= bulkyBytes && write()
			}
			return open
		})
		if len(replies) == 0 || !write() {
			return
		}
	}
}

func entryBytes(replies []wire.Message) (bytes int) {
	for _, reply := range replies {
		if entries, ok := reply.(*wire.Entries); ok {
			bytes += entries.Size()
		}
	}
	return bytes
}
