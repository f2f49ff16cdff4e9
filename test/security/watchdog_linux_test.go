package security

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"tideline/internal/net/socket"
	"tideline/internal/tools/local/localtest"
)

// The clients know only the frozen replica's address, so all that they get comes through its watchdog.
func TestAFrozenReplicasWatchdogForwardsLoginsInsideTLS(t *testing.T) {
	c := startCluster(t)
	localtest.Must(t, c.Node(1).Pause())
	localtest.Must(t, c.produce(c.franzAs("alice"), "a.topic", "hello"))

	stranger := c.franz(c.Admin().TLS, mechanisms("alice", "wrong")[0])
	if err := stranger.Ping(c.ctx); !errors.Is(err, kerr.SaslAuthenticationFailed) {
		t.Errorf("a wrong password got %v", err)
	}
}

// The first client knows only the frozen replica's address. The second cannot be forwarded, and must be turned away at once.
func TestAFrozenReplicasListenersHaveWatchdogsToo(t *testing.T) {
	c := startWithListeners(t)
	localtest.Must(t, c.Node(1).Pause())
	frozen := c.Node(1).Config.Kafka
	login := kgo.SASL(mechanisms("alice", c.passwords["alice"])[0])
	localtest.Must(t, c.produce(c.franzAt(byPassword, c.Admin().TLS, login, kgo.SeedBrokers(at(byPassword, frozen))), "a.topic", "hello"))

	connection, err := socket.DialTCP(c.ctx, at(byCertificate, frozen))
	if err == nil {
		defer connection.Close()
		localtest.Must(t, connection.SetDeadline(time.Now().Add(localtest.Patience)))
		_, err = connection.Read(make([]byte, 1))
	}
	c.expect("a connection to the listener for certificates", err, syscall.ECONNRESET)
}
