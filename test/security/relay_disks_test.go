package security

import (
	"crypto/rand"
	"encoding/hex"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tideline/client"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/server/config"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// startKeeper starts a relay that drops nothing, and waits until the cluster lists it.
func (c *cluster) startKeeper() *local.Node {
	relay := localtest.Get(c.AddRelay())(c.t)
	relay.Config.RetainMB = 0
	localtest.Must(c.t, relay.Config.Save(relay.ConfigPath))
	localtest.Must(c.t, relay.Start())
	for _, node := range c.Nodes() {
		c.eventually("the relay is listed", func() bool {
			status, err := node.Status(c.ctx)
			return err == nil && len(status.Relays) > 0
		})
	}
	return relay
}

func TestAnErasureEndsBesideARelayThatIsNotAsked(t *testing.T) {
	c := startCluster(t)
	relay := c.startKeeper()
	if code, _, said := run(t, c.environmentOf("admin"), "secret\n", "append", "--addr", c.Addrs()[0], "--stream", "s"); code != 0 {
		t.Fatal(said)
	}
	log := localtest.Get(client.New(client.Config{Addrs: c.Addrs(), TLS: c.Admin().TLS, User: "admin", Password: c.passwords["admin"]}))(t)
	defer log.Close()
	number, _, err := log.Erase(c.ctx, client.Erasure{Name: "s"})
	localtest.Must(t, err)
	localtest.Must(t, log.AwaitErasure(patient(t), number, nil))
	if status := localtest.Get(relay.Status(c.ctx))(t); status.Erasures.Wiped != 1 {
		t.Errorf("the erasure has ended, but the relay has %+v", status.Erasures)
	}
}

func TestWhatARelayHasIsNotGivenUpThoughItIsNotAsked(t *testing.T) {
	t.Run("whole", func(t *testing.T) { refuseToGiveUp(t, false) })
	t.Run("with a gap", func(t *testing.T) { refuseToGiveUp(t, true) })
}

// spoilFirstSegment damages a frame of which a relay has the only copy, and waits until it has found no other.
// It takes the second, which is always there. The entries may not be, since adding a user seals the segment a second later.
func (c *cluster) spoilFirstSegment(relay *local.Node) {
	file := localtest.Get(os.OpenFile(filepath.Join(relay.Config.DataDir, store.SegmentName(0)), os.O_WRONLY|os.O_SYNC, 0))(c.t)
	defer file.Close()
	localtest.Get(file.WriteAt([]byte("no frame's header"), wire.BlockBytes+wire.StampBytes))(c.t)
	c.eventually("the relay has a gap", func() bool {
		status, err := relay.Status(c.ctx)
		return err == nil && len(status.Unfound) > 0
	})
}

func refuseToGiveUp(t *testing.T, relayHasGap bool) {
	c := startCluster(t, func(settings *config.Config) {
		settings.SegmentMB, settings.RetainMB, settings.Testing.ScrubPauseMS = 1, 2, 10
	})
	relay := c.startKeeper()
	command := func(input string, arguments ...string) (int, string) {
		code, out, complaints := run(t, c.environmentOf("admin"), input, append(arguments, "--addr", c.Addrs()[0])...)
		return code, out + complaints
	}
	const entries = 60
	var lines strings.Builder
	for range entries {
		value := make([]byte, 100_000)
		rand.Read(value)
		lines.WriteString(hex.EncodeToString(value) + "\n")
	}
	if code, said := command(lines.String(), "append", "--stream", "s", "--timeout", "2m"); code != 0 {
		t.Fatal(said)
	}
	c.eventually("the relay is whole", func() bool {
		status, err := relay.Status(c.ctx)
		return err == nil && int(status.Entries) == entries+c.eventCount() && status.MissingBytes == 0
	})
	for _, node := range c.Nodes() {
		c.eventually("a segment is dropped", func() bool {
			status, err := node.Status(c.ctx)
			return err == nil && status.FirstLocal > 0
		})
	}
	localtest.Must(t, os.Remove(filepath.Join(relay.Config.Archive.Dir, relay.Config.Cluster.String(), store.SegmentName(0))))
	command("", "read", "--stream", "s", "--timeout", "2s") // A replica may so meet the damage.
	// If none does, the scrubber first rests for 5 s. So the waits from here on are not bounded together with those before.
	c.ctx = patient(t)
	c.eventually("the damage is known", func() bool { code, _ := command("", "give-up"); return code != 1 })
	if relayHasGap {
		c.spoilFirstSegment(relay)
	}
	var code int
	var said string
	c.eventually("the relay answers within the second that it is given", func() bool {
		code, said = command("", "give-up", "--relays")
		return !strings.Contains(said, "relay 1001 does not answer")
	})
	if code != 3 || !strings.Contains(said, "relay 1001 has") {
		t.Errorf("give-up --relays ended with %d: %s", code, said)
	}
	if code, said := command("", "give-up", "--lose-acknowledged-appends"); code != 3 || !strings.Contains(said, "a relay has") {
		t.Errorf("give-up ended with %d: %s", code, said)
	}
}
