package kafka

import (
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"tideline/internal/replica"
	"tideline/internal/security"
	"tideline/internal/transport/queue"
	"tideline/internal/transport/session"
	"tideline/internal/transport/socket"
)

// The replica dates a connection by its Hello. After a login the first request may be a produce, and be delayed for any time.
func TestAConnectionIsDatedAtItsLoginAndNotByItsFirstRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inbox := session.NewInbox(queue.NewBell())
		d := &door{
			hub: session.NewHub(session.DefaultLimits(), inbox), keyring: new(security.Keyring),
			log: slog.New(slog.DiscardHandler), began: time.Now(), spareIDs: &spareIDs{start: func() {}},
		}
		near, far := net.Pipe()
		defer near.Close()
		go d.converse(far, socket.NewReader(far, nil), security.Anyone, "kgo")
		synctest.Wait()
		events := inbox.Take(nil)
		if len(events) != 1 {
			t.Fatalf("the replica has %d events of a client that has logged in", len(events))
		}
		if _, isMessage := events[0].(replica.FromClient); !isMessage {
			t.Errorf("the replica has a %T", events[0])
		}
	})
}
