package test

import (
	"os"
	"path/filepath"
	"testing"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/server/config"
	"tideline/internal/tools/local/localtest"
)

// The archive is out of reach until the append is done, as a slow one is for a moment.
func TestAClusterThatWasDownDuringItsRescueAcknowledgesNothing(t *testing.T) {
	bug, c := knownbug.Expect(t, "b-rescue-2"), startArchivedCluster(t, 1)
	old, shared := c.Node(1), c.Node(1).Config.Archive.Dir
	c.Kill()
	heir := localtest.Get(c.AddNode())(t)
	heir.Config.Members = []config.Member{heir.Config.Member}
	must(t, heir.Config.Save(heir.ConfigPath))
	c.refound(c.salvage(heir, "restore"), heir)
	until(t, heir, "has a pulse", func(*wire.Status) bool {
		_, err := os.Stat(filepath.Join(shared, store.PulseName(heir.Config.Cluster)))
		return err == nil
	})
	heir.Kill()

	must(t, os.Rename(shared, shared+".away"))
	must(t, old.Start())
	until(t, old, "leads", func(s *wire.Status) bool { return s.Role == wire.Leader })
	if run(t, "late\n", "append", "--stream", "s", "--addr", old.Config.Addr).code == 0 {
		bug.Errorf("it acknowledged an append that its successor will never have")
	}
	old.Kill()
	must(t, os.Rename(shared+".away", shared))
	run(t, "", "serve", "--config", old.ConfigPath).fails(1, "given up for dead")
}
