package kafka

import (
	"encoding/binary"
	"io"
	"log/slog"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/net/gate"
	"tideline/internal/net/queue"
	"tideline/internal/net/socket"
	"tideline/internal/server/security"
	"tideline/internal/server/security/securitytest"
	"tideline/internal/server/session"
)

// The replica dates a connection by its Hello. After a login the first request may be a produce, and be delayed for any time.
func TestAConnectionIsDatedAtItsLoginAndNotByItsFirstRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inbox := session.NewInbox(queue.NewBell())
		d := doorWithoutReplica(inbox, new(security.Keyring))
		near, far := net.Pipe()
		defer near.Close()
		go d.converse(far, socket.NewReader(far, nil), security.Anyone, &login{software: "kgo", client: far, lastAnswer: []byte("in")}, func(error) { far.Close() })
		synctest.Wait()
		events := inbox.Take(nil)
		if len(events) != 1 {
			t.Fatalf("the replica has %d events of a client that has logged in", len(events))
		}
		if _, isMessage := events[0].(replica.FromClient); !isMessage {
			t.Errorf("the replica has a %T", events[0])
		}
		time.Sleep(greetingTimeout) // Nobody answers, so the door gives up.
		if _, err := near.Read(make([]byte, 1)); err == nil {
			t.Error("the client was answered")
		}
	})
}

// A client that is answered may produce. If the node froze then, with its Hello still in the inbox, the replica would give
// that request the date of the thaw.
func TestAClientIsNotLetInUntilItsConnectionIsDated(t *testing.T) {
	cluster := securitytest.NewCluster(t, 7)
	keyring, token := cluster.Keyring(1), []byte("\x00admin\x00"+cluster.Password())
	encode := func(request kmsg.Request) []byte { return new(kmsg.RequestFormatter).AppendRequest(nil, request, 1) }
	for name, c := range map[string]struct {
		keyring *security.Keyring
		sent    [][]byte // Each is answered once.
	}{
		"no login": {nil, [][]byte{encode(&kmsg.ApiVersionsRequest{})}},
		"a login": {keyring, [][]byte{
			encode(&kmsg.SASLHandshakeRequest{Version: 1, Mechanism: "PLAIN"}), encode(&kmsg.SASLAuthenticateRequest{SASLAuthBytes: token}),
		}},
		"a bare login": {keyring, [][]byte{encode(&kmsg.SASLHandshakeRequest{Mechanism: "PLAIN"}), kbin.AppendBytes(nil, token)}},
	} {
		t.Run(name, func(t *testing.T) {
			inbox := session.NewInbox(queue.NewBell())
			d := doorWithoutReplica(inbox, c.keyring)
			client := dial(t, d)
			if _, err := client.Write(slices.Concat(c.sent...)); err != nil {
				t.Fatal(err)
			}
			for range len(c.sent) - 1 {
				if !isAnswered(client, time.Minute) {
					t.Fatal("the handshake was not answered")
				}
			}
			var events []replica.Event
			for ; len(events) == 0; time.Sleep(time.Millisecond) {
				events = inbox.Take(nil)
			}
			if isAnswered(client, 100*time.Millisecond) {
				t.Fatal("the client was let in before the replica had dated its connection")
			}
			d.hub.Deliver([]replica.ToClient{{Connection: events[0].(replica.FromClient).Connection, Message: new(wire.Welcome)}})
			if !isAnswered(client, time.Minute) {
				t.Error("the client was never let in")
			}
		})
	}
}

func doorWithoutReplica(inbox *session.Inbox, keyring *security.Keyring) *door {
	return &door{
		hub: session.NewHub(session.DefaultLimits(), inbox), keyring: keyring,
		log: slog.New(slog.DiscardHandler), began: time.Now(), spareIDs: &spareIDs{start: func() {}},
	}
}

func dial(t *testing.T, d *door) net.Conn {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go socket.AcceptLasting(t.Context(), gate.Guard(listener, gate.Options{Connections: 1, Log: d.log}), d.log, d.admit)
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	return client
}

func isAnswered(client net.Conn, within time.Duration) bool {
	client.SetReadDeadline(time.Now().Add(within))
	var length uint32
	if binary.Read(client, binary.BigEndian, &length) != nil {
		return false
	}
	_, err := io.CopyN(io.Discard, client, int64(length))
	return err == nil
}
