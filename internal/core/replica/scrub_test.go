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

// A repair that a crash cut short may be only in the cache, where it hides the damage beneath it.
func TestTheScrubSyncsWhatItChecks(t *testing.T) {
	t.Parallel()
	directory, config := disk.New(1), configFor(1)
	check(t, replica.Found(directory, config.Cluster, 1, []wire.Member{{ID: 1}}))
	config.Seeds = nil
	config.Limits.SegmentBytes = 2 * wire.BlockBytes
	var c lockstep.Cluster
	check(t, c.Start(config, store.Devices{Disk: directory}))
	for range 4 {
		_, err := c.Write(lockstep.Append("", 0, "s", nil))
		check(t, err)
	}
	oldest := store.SegmentName(0)
	check(t, directory.Write(oldest, 0, directory.Visible(oldest, 0, wire.BlockBytes)))
	check(t, c.Wait(2*time.Minute))
	if directory.Unsynced(oldest) > 0 {
		t.Error("the write is still only in the cache")
	}
}
