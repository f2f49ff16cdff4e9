package replica_test

import (
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

// newSharedBy has two users, and returns a way to restart every replica.
func newSharedBy(t *testing.T, change func(*replica.Config)) (c *cramped, restart func()) {
	var configs []replica.Config
	c = newCrampedWith(t, func(config *replica.Config) {
		config.FirstUsers = []*wire.User{{Name: "alice"}, {Name: "mallory"}}
		change(config)
		configs = append(configs, *config)
	})
	return c, func() {
		check(t, c.Wait(30*time.Second)) // For checkpoints, so that no frame is applied again.
		c.Members = nil
		for i, config := range configs {
			check(t, c.Start(config, store.Devices{Disk: c.disks[i], Archive: c.archive}))
		}
		check(t, c.Wait(5*time.Second))
	}
}

func TestAShareOfTheDisksOutlastsRestarts(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*replica.Config){
		"no retention":     func(config *replica.Config) { config.HasArchive, config.RetainBytes = false, 0 },
		"the archive down": func(*replica.Config) {},
	} {
		c, restart := newSharedBy(t, change)
		c.leaveRoom(120, 0, 1, 2)
		found := c.disks[0].Free()
		for range 4 {
			c.fillAs("mallory")
			restart()
		}
		if left, code := c.disks[0].Free(), c.appendAs("alice", 0); left < found/12 || code != wire.OK {
			t.Errorf("with %s she found %d bytes free and left %d, and another user's append gave %v", name, found, left, code)
		}
	}
}

func TestARestartChargesNobodyForWhatRetentionKeptUpWith(t *testing.T) {
	t.Parallel()
	c, restart := newSharedBy(t, func(*replica.Config) {})
	c.resumes()
	c.leaveRoom(40, 0, 1, 2)
	for c.leader().Commit.Segment() < 150 {
		c.appendAs("alice", crampedSegment/2)
		check(t, c.Wait(5*time.Second))
	}
	c.archive.Before = func(disk.Operation) error { return disk.ErrDevice }
	before := c.fillAs("mallory")
	restart()
	if after, code := c.fillAs("mallory"), c.appendAs("alice", 0); after > before/20 || code != wire.OK {
		t.Errorf("she saved %d appends, and %d more after a restart. The earlier writer's then gave %v", before, after, code)
	}
	if !c.resumes() || c.appendAs("mallory", wire.BlockBytes) != wire.OK {
		t.Error("her appends did not resume once the archive was mended")
	}
}
