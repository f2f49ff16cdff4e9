package test

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"strings"
	"testing"
	"time"

	"tideline/client"
	"tideline/internal/core/base/notice"
	"tideline/internal/core/base/timing"
	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/server/anchor"
	"tideline/internal/server/archive"
	"tideline/internal/server/disk"
)

// No peer within reach has seen the disk go beyond the image, and the clients have gone.
func TestAnchorGivesAwayAnUnwitnessedRollback(t *testing.T) {
	inBothModes(t, func(t *testing.T, c cluster) {
		nodes := c.Nodes()
		c.crash(nodes[3:]...)
		c.command("first\n", "append", "--stream", "s").done()
		image := c.image(nodes[2])
		c.command("second\n", "append", "--stream", "s").done()
		c.crash(nodes[:2]...)
		must(t, nodes[2].Stop())

		c.rollBackDisk(nodes[2], image)
		must(t, os.RemoveAll(archivedAnchorOf(nodes[2])))
		c.start(nodes[2:]...)
		if standing := c.status(nodes[2]).Standing; standing != wire.Lost {
			t.Fatalf("the disk is behind its anchor, and is %v", standing)
		}
		c.notices(nodes[2], notice.DiskRolledBack)
		must(t, nodes[2].Stop())
		run(t, "", "vouch", "--config", nodes[2].ConfigPath, risk).fails(1, "nobody can vouch")

		c.start(nodes[1:3]...)
		if got := c.command("", "read", "--stream", "s", "--linearizable").done(); got != "first\nsecond\n" {
			t.Errorf("read %q", got)
		}
		c.whole(nodes[2])
		// Status leaves out a replica that is slow to answer.
		eventually(t, "status warns of the shared devices", func() bool {
			return strings.Contains(c.command("", "status").done(), "shares a device with the data on: 2, 3, 4, 5")
		})
	})
}

func TestArchiveGivesAwayTheRollbackOfAWholeMachine(t *testing.T) {
	c := startCluster(t)
	victim := c.Node(3)
	c.whole(victim)
	image := c.image(victim)
	// Each copy is begun after the one before is there, so the last of these is from well after the image.
	for range 3 {
		before, _ := os.ReadFile(archivedAnchorOf(victim))
		eventually(t, "the archive has a newer anchor", func() bool {
			c.command("later\n", "append", "--stream", "s").done()
			after, _ := os.ReadFile(archivedAnchorOf(victim))
			return !bytes.Equal(before, after)
		})
	}
	c.Kill()

	eventually(t, "the replica starts with an answer from the archive", func() bool {
		victim.Kill()
		c.rollBackDisk(victim, image)
		c.overwrite(anchorOf(victim), image+".anchor")
		return victim.Start() == nil && c.status(victim).Standing == wire.Lost
	})
	c.notices(victim, notice.DiskRolledBack)
}

// No memory is reverted. The archive's copy is moved on instead, as the life that a reverted machine has forgotten would have done.
func TestARunningReplicaStopsAtAnArchivedAnchorThatItHasForgotten(t *testing.T) {
	c := startCluster(t)
	c.whole(c.Nodes()...)
	nodes := c.roles()
	victim, peer := nodes[1], nodes[2]
	settings := victim.Config
	settings.AnchorFile = t.TempDir() + "/anchor"
	own, err := os.ReadFile(anchorOf(victim))
	must(t, err)
	must(t, os.WriteFile(settings.AnchorFile, own, 0o600))
	forgotten, err := anchor.Open(settings)
	must(t, err)
	defer forgotten.Close()
	shared, err := archive.Open(settings.Archive, disk.ObjectsBeside(settings.DataDir, disk.Lane{}))
	must(t, err)
	mirroring, stop := context.WithCancel(t.Context())
	defer stop()
	go forgotten.Mirror(mirroring, shared, slog.New(slog.DiscardHandler))

	later := forgotten.Found
	later.Reached = wire.LogID{Term: c.status(victim).Term, End: wire.Segment(100).Start()}
	isMovedOn := func() bool {
		copied, _ := forgotten.OwnCopy(shared)
		return copied.Reached.End.Segment() == 100
	}
	eventually(t, "the victim leaves a copy that is ahead of it", func() bool {
		later.Reached.End += wire.BlockBytes
		forgotten.Set(later)
		time.Sleep(2 * timing.AnchorArchivePause)
		c.command("news for its mirror\n", "append", "--stream", "s").done()
		time.Sleep(2 * timing.AnchorArchivePause)
		return isMovedOn()
	})
	peer.Kill()
	c.start(peer)
	if err := victim.Wait(patient(t)); err == nil || !strings.Contains(err.Error(), "exit status 3") {
		t.Fatalf("%v should stop with code 3, but: %v", victim, err)
	}
}

// The image knows nothing of the anchor that signs the archive's copy. Nor would one from a release without anchors.
func TestArchiveGivesAwayAnImageFromBeforeTheLatestAnchor(t *testing.T) {
	c := startCluster(t)
	victim := c.Node(3)
	c.whole(victim)
	image := c.image(victim)
	victim.Kill()
	must(t, os.Remove(anchorOf(victim)))
	must(t, os.RemoveAll(archivedAnchorOf(victim)))
	c.start(victim)
	c.whole(victim)
	eventually(t, "the archive has the new anchor", func() bool {
		_, err := os.Stat(archivedAnchorOf(victim))
		return err == nil
	})
	c.Kill()

	eventually(t, "the old machine starts with an answer from the archive", func() bool {
		victim.Kill()
		c.rollBackDisk(victim, image)
		c.overwrite(anchorOf(victim), image+".anchor")
		return victim.Start() == nil && c.status(victim).Standing == wire.Lost
	})
	victim.Kill()

	// The copy may have been forged, so the verdict lasts no longer than it does.
	must(t, os.Remove(archivedAnchorOf(victim)))
	c.start(victim)
	if standing := c.status(victim).Standing; standing != wire.Unproven {
		t.Errorf("without the copy the disk is %v", standing)
	}
}

func TestDisksWithoutAnchorsCountOnlyOnTheOperatorsWord(t *testing.T) {
	c := startCluster(t)
	nodes := c.Nodes()
	c.whole(nodes...)
	c.command("first\n", "append", "--stream", "s").done()
	c.Kill()
	for _, node := range nodes {
		must(t, os.Remove(anchorOf(node)))
	}
	run(t, "", "vouch", "--config", nodes[0].ConfigPath, risk).fails(1, "start it once")
	for range 2 { // The anchor that the first start makes must not speak for the disk.
		c.start(nodes...)
		for _, node := range nodes {
			if standing := c.status(node).Standing; standing != wire.Lost {
				t.Fatalf("%v has no anchor, and is %v", node, standing)
			}
			c.notices(node, notice.AnchorMissing)
		}
		c.Kill()
	}

	run(t, "", "vouch", "--config", nodes[0].ConfigPath).fails(2, "may lose appends")
	for _, node := range nodes[:3] {
		run(t, "", "vouch", "--config", node.ConfigPath, risk).done()
	}
	c.start(nodes...)
	c.whole(nodes...)
	if got := c.command("", "read", "--stream", "s", "--linearizable").done(); got != "first\n" {
		t.Errorf("read %q", got)
	}
}

func TestRemovedReplicaNeverServesAgain(t *testing.T) {
	c := startCluster(t)
	removed := c.Node(5)
	must(t, c.client(client.Config{}).RemoveMember(patient(t), int(removed.ID())))
	must(t, removed.Wait(patient(t)))
	c.Kill() // So nobody can tell it again.

	for _, harm := range []func() error{func() error { return nil }, removed.Wipe} {
		must(t, harm())
		if err := removed.Start(); err == nil || !strings.Contains(err.Error(), replica.ErrRemoved.Error()) {
			t.Fatalf("the removed replica should stop and say why, but: %v", err)
		}
	}
}
