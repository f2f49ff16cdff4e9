package test

import (
	"path/filepath"
	"testing"

	"tideline/internal/core/wire"
	"tideline/internal/server/config"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

func startArchivedCluster(t *testing.T, replicas int) cluster {
	t.Parallel()
	c := cluster{localtest.Start(t, local.Options{Replicas: replicas, Configure: func(s *config.Config) { s.SegmentMB = 1 }}), t}
	c.appendLines(1, 12).done()
	until(t, c.leader(), "has archived", func(s *wire.Status) bool { return s.Archived > 0 })
	return c
}

func (c cluster) tryRestore(node *local.Node) outcome {
	return run(c.t, "", "restore", "--config", node.ConfigPath, "--seed", filepath.Join(c.t.TempDir(), "new.seed"))
}

func (c cluster) replaceAndKill(nodes ...*local.Node) {
	for _, old := range nodes {
		c.join("replace", idOf(old))
		old.Kill()
	}
}

func TestNoSeedIsMadeBesideAClusterWhoseMajorityTheArchiveDoesNotKnow(t *testing.T) {
	c := startArchivedCluster(t, 3)
	c.replaceAndKill(c.Node(1), c.Node(2))
	c.tryRestore(c.Node(1)).fails(1, "is running")
}

func TestNoSeedIsMadeBesideAClusterOfWhichTheArchiveKnowsNoVoter(t *testing.T) {
	c := startArchivedCluster(t, 3)
	c.replaceAndKill(c.Node(1), c.Node(2), c.Node(3))
	c.tryRestore(c.Node(1)).fails(1, "is running")
}

func TestNoSeedIsMadeBesideASuccessorThatHasArchivedNothing(t *testing.T) {
	c := startArchivedCluster(t, 1)
	c.Kill()
	moved := localtest.Get(c.AddNode())(t)
	moved.Config.Members = []config.Member{moved.Config.Member}
	must(t, moved.Config.Save(moved.ConfigPath))
	c.refound(c.salvage(moved, "restore"), moved)
	until(t, moved, "leads", func(s *wire.Status) bool { return s.Role == wire.Leader })
	c.tryRestore(c.Node(1)).fails(1, moved.Config.Cluster.String()+" is running")
}

func TestEmptyReplicasDoNotHoldUpARestore(t *testing.T) {
	c := startArchivedCluster(t, 3)
	c.Kill()
	for _, node := range c.Nodes() {
		must(t, node.Wipe())
	}
	must(t, c.Start())
	c.tryRestore(c.Node(1)).done()
}
