package security

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"strings"
	"testing"

	"tideline/client"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/server/anchor"
	"tideline/internal/server/archive"
	"tideline/internal/server/config"
	"tideline/internal/server/disk"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// forgeAnchor has the archive say that another anchor of a replica came much further. The forger has no key.
func (c *cluster) forgeAnchor(shared store.Archive, node *local.Node) {
	settings := node.Config
	settings.AnchorFile = c.t.TempDir() + "/anchor"
	forged := localtest.Get(anchor.Open(settings))(c.t)
	defer forged.Close()
	mirroring, stop := context.WithCancel(c.ctx)
	defer stop()
	go forged.Mirror(mirroring, shared, slog.New(slog.DiscardHandler))
	lie := store.Anchor{ID: 1, Reached: wire.LogID{Term: 1 << 60, End: 1 << 50}}
	c.eventually("the forgery is in place", func() bool {
		lie.Reached.End += wire.BlockBytes
		forged.Set(lie)
		copied, _ := forged.OwnCopy(shared)
		return copied.Reached.Term == lie.Reached.Term
	})
}

func (c *cluster) archive() store.Archive {
	settings := c.Node(1).Config
	return localtest.Get(archive.Open(settings.Archive, disk.ObjectsBeside(settings.DataDir, disk.Lane{})))(c.t)
}

// awaitCopy waits until the archive's copy of a replica's anchor is beyond a position, and returns where it is.
func (c *cluster) awaitCopy(node *local.Node, beyond wire.Position) (reached wire.Position) {
	shared := c.archive()
	c.eventually("the anchor is copied", func() bool {
		copied, _ := anchor.ReadCopy(shared, store.Owner{Cluster: node.Config.Cluster, Node: node.ID()})
		reached = copied.Reached.End
		return reached > beyond
	})
	return reached
}

func TestForgedCopiesOfAnchorsStopNoRestart(t *testing.T) {
	c := startCluster(t)
	for _, node := range c.Nodes() {
		c.awaitCopy(node, 0)
	}
	for _, node := range c.Nodes() {
		localtest.Must(t, node.Stop())
		c.forgeAnchor(c.archive(), node)
	}
	for _, node := range c.Nodes() {
		localtest.Must(t, node.Start())
	}
	c.expect("an append", errorOf(c.as("admin", "").Append(context.Background(), client.Record{Stream: "s"})), nil)
}

func TestASignedCopyGivesAwayAnImageFromBeforeTheLatestAnchor(t *testing.T) {
	c := startCluster(t)
	victim := c.Node(3)
	data := victim.Config.DataDir
	c.awaitCopy(victim, 0)
	localtest.Must(t, victim.Stop())
	path, before := localtest.Get(anchor.Path(victim.Config))(t), c.awaitCopy(victim, 0)
	oldAnchor := localtest.Get(os.ReadFile(path))(t)
	localtest.Must(t, errors.Join(victim.PowerOff(), os.Rename(data, data+".old"), os.Remove(path), victim.Start()))
	c.awaitCopy(victim, before)
	c.Kill()
	localtest.Must(t, errors.Join(os.RemoveAll(data), os.Rename(data+".old", data), os.WriteFile(path, oldAnchor, 0o600)))
	c.eventually("the old machine starts with an answer from the archive", func() bool {
		localtest.Must(t, errors.Join(victim.PowerOff(), victim.Start()))
		return strings.Contains(victim.Log(), "this machine is old")
	})
}

func TestARemovedReplicasKeyPassesForNoSuccessorInTheArchive(t *testing.T) {
	c := startCluster(t)
	localtest.Must(t, c.as("admin", "").RemoveMember(c.ctx, 3))
	shared, record := c.archive(), store.Succession{Number: 1, Cluster: config.NewSeededID(c.files().ID), Predecessors: []wire.ClusterID{c.files().ID}}
	pulse := store.Pulse{Beat: 1, Signature: localtest.Get(c.files().Keyring(3).Sign(store.PulseStatement(record.Cluster)))(t)}
	localtest.Must(t, shared.Put(store.PulseName(record.Cluster), store.WithChecksum(&pulse)))
	localtest.Must(t, shared.Put(store.SuccessionName(record.Number), store.WithChecksum(&record)))
	c.eventually("a replica judges the record", func() bool {
		return !c.Node(1).Running() || strings.Contains(c.Node(1).Log(), "no replica of a cluster that carries on")
	})
	if !c.Node(1).Running() {
		t.Error("the removed replica's key has stopped the cluster")
	}
}
