// Package native is the door for Tideline's own protocol: it copies messages between sockets and sessions.
package native

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"time"

	"tideline/internal/security"
	"tideline/internal/transport/poll"
	"tideline/internal/transport/session"
	"tideline/internal/transport/socket"
	"tideline/internal/wire"
)

const (
	// arrivingBytes bounds the large messages that have only partly arrived, on all connections together.
	arrivingBytes = 128 << 20
	// A message over largeBytes must arrive within arrivalTimeout, because others may be waiting for its memory.
	largeBytes     = 64 << 10
	arrivalTimeout = 30 * time.Second
	// bulkyBytes of entries take a poller about a fifth of a millisecond.
	bulkyBytes = 256 << 10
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
	poll.NeverWait(connection)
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

// submitRequests returns nil if it was the session that ended first. It leaves small requests to a poller, if there is
// one, and itself takes those that must be waited for or expanded.
func submitRequests(connection net.Conn, reader *socket.Reader, client *session.Session) (err error) {
	var batch []wire.Message
	submit := func() bool {
		open := len(batch) == 0 || client.Submit(batch...)
		clear(batch)
		batch = batch[:0]
		return open
	}
	for {
		poll.LendReads(connection, func() bool {
			batch, err = reader.Arrived(batch, client.Admits)
			return !slices.ContainsFunc(batch, expands) && submit() && errors.Is(err, poll.ErrWouldBlock)
		})
		if !submit() {
			return nil
		}
		if err != nil && !errors.Is(err, poll.ErrWouldBlock) {
			return err
		}
		var length int
		if length, err = reader.Length(); err != nil || !client.Wait(length) {
			return err
		}
		if length > largeBytes {
			connection.SetReadDeadline(time.Now().Add(arrivalTimeout))
		}
		batch, err = reader.Batch(batch)
		if length > largeBytes {
			connection.SetReadDeadline(time.Time{})
		}
		if !submit() || err != nil {
			return err
		}
	}
}

// expands reports whether a message, however small, may take as long to check as the largest append.
func expands(message wire.Message) bool {
	request, ok := message.(*wire.AppendRequest)
	return ok && slices.ContainsFunc(request.Batches, func(part wire.StreamBatch) bool { return part.Batch.Compressed() })
}
