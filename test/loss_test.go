package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/server/config"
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
	eventually(t, "the loss is given up", func() bool { return c.command("", "give-up", "--lose-acknowledged-appends").code == 0 })
	for _, node := range c.Nodes() {
		c.whole(node)
	}
}
