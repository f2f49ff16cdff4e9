package test

import (
	"path/filepath"
	"strings"
	"testing"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/server/config"
)

// Only replica 1 keeps the old segments, and one of them rots in the archive just before it leaves.
func TestTheLastGoodCopyOutlivesItsReplica(t *testing.T) {
	for _, name := range []string{"running", "dead"} {
		t.Run(name, func(t *testing.T) {
			load := startCluster(t, retainLittle, func(settings *config.Config) {
				if settings.ID == 1 {
					settings.RetainMB = 0
				}
			}).startLoad()
			keeper := load.Nodes()[0]
			load.grow(6)
			for _, node := range load.Nodes()[1:] {
				until(t, node, "drops a segment", func(s *wire.Status) bool { return s.FirstLocal > 1 })
			}
			object := filepath.Join(keeper.Config.Archive.Dir, store.ArchiveName(wire.History{{Cluster: keeper.Config.Cluster}}, 1))
			if name == "dead" {
				keeper.Kill()
			}
			load.scribble(object, 0)
			if name == "dead" {
				load.command("", "member", "remove", "1").fails(1, "last good copy of segments [1]")
				if said := load.command("", "status").done(); !strings.Contains(said, "keep the disk of replica 1") {
					t.Errorf("status says:\n%s", said)
				}
				load.command("", "mend", "--config", keeper.ConfigPath).done()
			}
			removal := load.command("", "member", "remove", "1")
			if removal.done(); !strings.Contains(removal.errors, "the disk of replica 1 may go") {
				t.Errorf("the command says %q", removal.errors)
			}
			if scribbled(object) {
				t.Fatal("the disk may go, and the object is still damaged")
			}
			load.addReader("late reader", nil)
			load.audit()
		})
	}
}
