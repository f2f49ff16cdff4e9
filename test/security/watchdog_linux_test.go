package security

import (
	"errors"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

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
