package test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/server/config"
	"tideline/internal/tools/local/localtest"
)

func TestALostFrameCanBeGivenUp(t *testing.T) {
	c := startCluster(t, retainLittle, func(settings *config.Config) { settings.RetainMB = 0 })
	c.appendLines(1, 12).done()
	c.appendLines(13, 25).done()
	until(t, c.leader(), "has archived a segment", func(s *wire.Status) bool { return s.Archived > 0 })
	c.command("", "give-up", "--lose-acknowledged-appends").fails(1, "there is nothing")
	c.Kill()
	for _, node := range c.Nodes() {
		must(t, node.Wipe())
	}
	settings := c.Node(1).Config
	restored := c.salvage(c.Node(1), "restore")
	path := filepath.Join(settings.Archive.Dir, settings.Cluster.String(), store.SegmentName(0))
	object, err := os.ReadFile(path)
	must(t, err)
	object[len(object)/2] ^= 1
	must(t, os.WriteFile(path, object, 0o600))
	c.refound(restored, c.Nodes()...)

	eventually(t, "the loss is listed", func() bool { return strings.Contains(c.command("", "give-up").out, "cannot be found") })
	until(t, c.leader(), "still waits", func(s *wire.Status) bool { return s.MissingBytes > 0 })
	probe := func(path string) int {
		response := localtest.Get(http.Get("http://" + c.leader().Config.HTTP + path))(t)
		response.Body.Close()
		return response.StatusCode
	}
	if ready, filled := probe("/readyz"), probe("/readyz?filled"); ready != http.StatusOK || filled != http.StatusServiceUnavailable {
		t.Errorf("with a gap, a balancer is told %d and an orchestrator %d", ready, filled)
	}
	eventually(t, "the loss is given up", func() bool { return c.command("", "give-up", "--lose-acknowledged-appends").code == 0 })
	for _, node := range c.Nodes() {
		c.whole(node)
	}
	eventually(t, "an orchestrator may go on", func() bool { return probe("/readyz?filled") == http.StatusOK })
}

func TestWhatARelayHasIsNotGivenUp(t *testing.T) {
	c := startCluster(t, retainLittle, func(settings *config.Config) { settings.Testing.ScrubPauseMS = 10 })
	relay := localtest.Get(c.AddRelay())(t)
	relay.Config.RetainMB = 0
	must(t, relay.Config.Save(relay.ConfigPath))
	must(t, relay.Start())
	c.appendLines(1, 60).done()
	c.relayHas(relay, 60)
	until(t, relay, "is whole", func(s *wire.Status) bool { return s.MissingBytes == 0 })
	for _, node := range c.Nodes() {
		until(t, node, "has dropped a segment", func(s *wire.Status) bool { return s.FirstLocal > 0 })
	}
	must(t, os.Remove(filepath.Join(relay.Config.Archive.Dir, relay.Config.Cluster.String(), store.SegmentName(0))))
	run(t, "", "read", "--addr", c.Node(1).Config.Addr, "--stream", "s", "--timeout", "2s") // A replica may so meet the damage.
	eventually(t, "the damage is known", func() bool { return c.command("", "give-up").code != 1 })
	c.command("", "give-up", "--lose-acknowledged-appends").fails(3, "relay 1001 has")
}
