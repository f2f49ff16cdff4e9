package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/server/config"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// unmount leaves an empty directory in the archive's place. No node may be running, at either change.
func unmount(t *testing.T, archive string) (mount func()) {
	must(t, os.Rename(archive, archive+".away"))
	must(t, os.Mkdir(archive, 0o700))
	return func() {
		must(t, os.Rename(archive, archive+".beneath"))
		must(t, os.Rename(archive+".away", archive))
	}
}

func TestNothingIsArchivedToAnEmptyMountPointOrDropped(t *testing.T) {
	t.Parallel()
	c := cluster{localtest.Start(t, local.Options{Replicas: 1, Configure: retainLittle}), t}
	node := c.Node(1)
	archive := node.Config.Archive.Dir
	c.appendLines(1, 12).done()
	until(t, node, "has archived", func(s *wire.Status) bool { return s.Archived > 0 })
	c.Kill()
	mount := unmount(t, archive)
	c.start(node)
	c.appendLines(13, 60).done()
	eventually(t, "the place is refused", func() bool { return strings.Contains(node.Log(), store.ErrOtherArchive.Error()) })
	if status := c.status(node); status.FirstLocal > 0 {
		t.Errorf("the segments before %d are dropped", status.FirstLocal)
	}
	c.Kill()
	if strays := localtest.Get(filepath.Glob(filepath.Join(archive, "*", "*.segment")))(t); len(strays) > 0 {
		t.Errorf("beneath the mount point lie %v", strays)
	}
	mount()
	c.start(node)
	until(t, node, "has dropped segments", func(s *wire.Status) bool { return s.FirstLocal > 1 })
	c.hasLines(60)
}

func TestAnEmptyMountPointDoesNotReviveAReplacedCluster(t *testing.T) {
	c := startArchivedCluster(t, 1)
	old := c.Node(1)
	c.Kill()
	heir := localtest.Get(c.AddNode())(t)
	heir.Config.Members = []config.Member{heir.Config.Member}
	must(t, heir.Config.Save(heir.ConfigPath))
	c.refound(c.salvage(heir, "restore"), heir)
	run(t, "", "serve", "--config", old.ConfigPath).fails(1, "given up for dead")
	heir.Kill()

	mount := unmount(t, old.Config.Archive.Dir)
	run(t, "", "serve", "--config", old.ConfigPath).fails(1, "given up for dead", store.ErrOtherArchive.Error())
	mount()
	run(t, "", "serve", "--config", old.ConfigPath).fails(1, "given up for dead", heir.Config.Cluster.String())
}

func TestAForcedRestartTakesNoEmptyMountPointForTheArchive(t *testing.T) {
	c := startArchivedCluster(t, 1)
	node := c.Node(1)
	c.Kill()
	unmount(t, node.Config.Archive.Dir)
	force := []string{"force-restart", "--may-lose-acknowledged-appends", "--despite-damage"}
	try := func() outcome {
		return run(t, "", append(force, "--config", node.ConfigPath, "--seed", filepath.Join(t.TempDir(), "new.seed"))...)
	}
	try().fails(1, store.ErrOtherArchive.Error(), "Mount", "mark-archive")
	if strays := localtest.Get(os.ReadDir(node.Config.Archive.Dir))(t); len(strays) > 0 {
		t.Fatalf("beneath the mount point lie %v", strays)
	}

	run(t, "", "mark-archive", "--config", node.ConfigPath).done() // It is lost for good.
	if said := try().done(); !strings.Contains(said, "may hold more than is kept") {
		t.Errorf("the report does not warn of the archive: %s", said)
	}
	c.refound(c.salvage(node, force...), node)
	c.appendLines(13, 13).done()
	c.hasLines(13)
}
