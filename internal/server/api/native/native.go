// Package native is the door for Tideline's own protocol: it copies messages between sockets and sessions.
package native

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"time"

	"tideline/internal/core/base/prefetch"
	"tideline/internal/core/wire"
	"tideline/internal/net/gate"
	"tideline/internal/net/poll"
	"tideline/internal/net/socket"
	"tideline/internal/server/config"
	"tideline/internal/server/security"
	"tideline/internal/server/session"
	"tideline/internal/server/traffic"
)

// partingTimeout is how long a client has to take the last replies of a session that has ended.
const partingTimeout = time.Second

// Serve serves the clients of a gate until the context ends. Without security the keyring is nil.
func Serve(ctx context.Context, listener net.Listener, keyring *security.Keyring, hub *session.Hub, log *slog.Logger) {
	socket.AcceptLasting(ctx, listener, log, func(connection net.Conn, done func()) {
		reader := socket.NewReader(connection, nil) // A login is too short to need an allowance.
		if user := admit(connection, reader, keyring, hub); user != nil {
			converse(connection, reader, user, hub, done)
		} else {
			done()
		}
	})
}

// converse may return long before it calls done. A connection that a poller serves has no goroutine.
func converse(connection net.Conn, reader *socket.Reader, user *security.User, hub *session.Hub, done func()) {
	client := hub.Open(user, traffic.Native, func() {
		connection.SetReadDeadline(time.Now())
		connection.SetWriteDeadline(time.Now().Add(partingTimeout))
	})
	client.SetAddress(connection.RemoteAddr().String())
	client.SetListener(gate.LabelOf[*config.Listener](connection))
	client.ChargeReader(reader)
	poll.ChargeTo(connection, user.Name)
	poll.NeverWait(connection)
	replies := &outlet{connection: connection, client: client, duty: poll.NewDuty(), ended: make(chan struct{})}
	client.OnReply(replies.duty.Ring)
	requests := &intake{connection: connection, reader: reader, client: client, replies: replies, ended: func(err error) {
		client.End(complaintTo(user, err))
		reader.Close()
		<-replies.ended
		client.Close()
		socket.Linger(connection)
		done()
	}}
	reader.OnTrickle(requests.trickled)
	if footprint := poll.FootprintOf(connection); footprint != nil {
		client.Footprint(footprint)
		reader.Footprint(footprint)
		socket.Footprint(connection, footprint)
		prefetch.Include(footprint, requests)
		prefetch.Include(footprint, replies)
		prefetch.Include(footprint, replies.duty)
	}
	if !replies.leave() {
		go replies.run()
	}
	requests.run()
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
