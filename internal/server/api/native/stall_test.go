package native

import (
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http/httptest"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/net/gate"
	"tideline/internal/net/poll"
	"tideline/internal/net/queue"
	"tideline/internal/net/socket"
	"tideline/internal/server/session"
)

// shaking does the handshake, which a login otherwise would.
type shaking struct{ net.Listener }

func (l shaking) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err == nil {
		err = connection.(*tls.Conn).Handshake()
	}
	return connection, err
}

// To read, package tls may have to write: an alert, or a new key. It then waits for any write that is under way, so a
// write that waited for the poller would stop the poller, and all its connections, for good.
func TestAStalledReaderUnderTLSHoldsUpNobodyElse(t *testing.T) {
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	listener, err := socket.TCP{Pollers: poll.NewGroup(1)}.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	bell := queue.NewBell()
	inbox := session.NewInbox(bell)
	hub := session.NewHub(session.DefaultLimits(), inbox)
	door := gate.Guard(listener, gate.Options{Connections: 2, TLS: &tls.Config{Certificates: certified.TLS.Certificates}})
	go Serve(t.Context(), shaking{door}, nil, hub, slog.New(slog.DiscardHandler))

	// ask has a new client send a request, which is given this reply, and take the reply's first byte.
	ask := func(reply wire.Message) *tls.Conn {
		raw, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { raw.Close() })
		raw.SetDeadline(time.Now().Add(30 * time.Second))
		connection := tls.Client(raw, &tls.Config{InsecureSkipVerify: true})
		if err := socket.Write(connection, &wire.Ping{}); err != nil {
			t.Fatal("the door does not answer:", err)
		}
		for answered := false; !answered; {
			<-bell
			for _, event := range inbox.Take(nil) {
				if request, ok := event.(replica.FromClient); ok {
					hub.Deliver([]replica.ToClient{{Connection: request.Connection, Message: reply}})
					answered = true
				}
			}
		}
		if _, err := io.ReadFull(connection, make([]byte, 1)); err != nil {
			t.Fatal(err)
		}
		return connection
	}

	stalled := ask(&wire.Entries{Data: make([]byte, 8<<20)})
	forgedRecord := append([]byte{23, 3, 3, 0, 32}, make([]byte, 32)...)
	if _, err := stalled.NetConn().Write(forgedRecord); err != nil {
		t.Fatal(err)
	}
	ask(&wire.Pong{})
}
