// Package native is the door for Tideline's own protocol: it copies messages between sockets and sessions.
package native

import (
	"context"
	"log/slog"
	"net"
	"time"

	"tideline/internal/host/session"
	"tideline/internal/host/socket"
	"tideline/internal/security"
	"tideline/internal/wire"
)

const (
	// arrivingBytes bounds the large messages that have only partly arrived, on all connections together.
	arrivingBytes = 128 << 20
	// A message over largeBytes must arrive within arrivalTimeout, because others may be waiting for its memory.
	largeBytes     = 64 << 10
	arrivalTimeout = 30 * time.Second
	// partingTimeout is how long a client has to take the last replies of a session that has ended.
	partingTimeout = time.Second
)

// Serve serves the clients of a gate until the context ends. Without security the keyring is nil.
func Serve(ctx context.Context, listener net.Listener, keyring *security.Keyring, hub *session.Hub, log *slog.Logger) {
	allowance := socket.NewAllowance(arrivingBytes)
	socket.Accept(ctx, listener, log, func(connection net.Conn) {
		reader := socket.NewReader(connection, allowance)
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
	sent := make(chan struct{})
	go func() {
		defer close(sent)
		sendReplies(connection, client)
	}()
	client.End(socket.Complaint(submitRequests(connection, reader, client)))
	<-sent
	client.Close()
	socket.Linger(connection)
}

func sendReplies(connection net.Conn, client *session.Session) {
	defer client.End(nil)
	for replies := client.Receive(nil); len(replies) > 0; replies = client.Receive(replies) {
		if socket.Write(connection, replies...) != nil {
			return
		}
	}
}

// submitRequests returns nil if it was the session that ended first.
func submitRequests(connection net.Conn, reader *socket.Reader, client *session.Session) error {
	var batch []wire.Message
	for {
		length, err := reader.Length()
		if err != nil || !client.Wait(length) {
			return err
		}
		if length > largeBytes {
			connection.SetReadDeadline(time.Now().Add(arrivalTimeout))
		}
		batch, err = reader.Batch(batch)
		if length > largeBytes {
			connection.SetReadDeadline(time.Time{})
		}
		if !client.Submit(batch...) || err != nil {
			return err
		}
		clear(batch)
	}
}
