package replica_test

import (
	"slices"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

func TestLeadershipReturnsToThePreferredZoneEverMoreSlowly(t *testing.T) {
	t.Parallel()
	var c lockstep.Cluster
	disks := map[wire.NodeID]store.Disk{}
	start := func(id wire.NodeID) {
		config := configFor(id)
		config.Zone, config.LeaderZones = string(rune('a'+id-1)), []string{"c", "b"}
		if disks[id] == nil {
			disks[id] = disk.New(uint64(id))
			check(t, replica.Found(disks[id], config.Cluster, id, []wire.Member{{ID: 1}, {ID: 2}, {ID: 3}}))
		}
		check(t, c.Start(config, store.Devices{Disk: disks[id]}))
	}
	expect := func(after time.Duration, leader wire.NodeID) {
		t.Helper()
		if check(t, c.Wait(after)); c.Members[0].Leader() != leader {
			t.Fatalf("at %v replica %d leads, and not %d", c.Now(), c.Members[0].Leader(), leader)
		}
	}
	start(1)
	start(2)
	start(3)
	expect(13*time.Second, 3)
	var took [2]time.Duration
	for i := range took {
		c.Members = slices.Delete(c.Members, 2, 3)
		expect(45*time.Second, 2)
		start(3)
		began := c.Now()
		check(t, c.Until(func() bool { return c.Members[0].Leader() == 3 }))
		took[i] = c.Now() - began
	}
	if took[0] < 10*time.Second || took[0] > 22*time.Second || took[1] < took[0]*3/2 {
		t.Errorf("the preferred replica was handed the lead %v after its returns", took)
	}
}
