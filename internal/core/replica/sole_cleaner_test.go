package replica_test

import (
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

func TestASoleVoterErasesBesideAReplicaThatWasNeverAdded(t *testing.T) {
	t.Parallel()
	var c lockstep.Cluster
	for id := wire.NodeID(1); id <= 2; id++ {
		devices, config := store.Devices{Disk: disk.New(uint64(id))}, configFor(id)
		config.Limits.SegmentBytes, config.Timing.CleanPause = tinySegment, time.Second
		config.Seeds = []wire.NodeID{1}
		if id == 1 {
			config.Seeds = nil
			check(t, replica.Found(devices.Disk, config.Cluster, id, []wire.Member{{ID: id}}))
		}
		check(t, c.Start(config, devices))
	}
	check(t, c.Wait(3*time.Second))
	c.Members[0].Submit(lockstep.Append("", 0, "s", []byte("secret")))
	c.Members[0].Submit(&wire.TopicRequest{Action: wire.EraseStream, Name: "s", Ranges: wire.OffsetRanges{{Until: 1}}})
	check(t, c.Wait(30*time.Second))
	if erasures := c.Members[0].Status().Erasures; erasures.Erased != 1 {
		t.Errorf("the erasure has not ended: %+v, with the notices %v", erasures, c.Members[0].Posted)
	}
}
