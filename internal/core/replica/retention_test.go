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

// The segment size follows retain_mb, so after that has changed, the log has segments of two sizes.
func TestRetentionCountsBytesWhenTheSegmentSizeChanges(t *testing.T) {
	t.Parallel()
	const large, small = 64 * wire.BlockBytes, 4 * wire.BlockBytes
	for _, row := range []struct {
		name                     string
		before, after, retention int
		wantKept                 wire.Segment
	}{
		{"smaller", large, small, 2 * large, 2},
		{"larger", small, large, large, large / small}, // Counting segments would delete what was to be kept.
	} {
		t.Run(row.name, func(t *testing.T) {
			devices, config := store.Devices{Disk: disk.New(1)}, configFor(1)
			check(t, replica.Found(devices.Disk, config.Cluster, 1, []wire.Member{{ID: 1}}))
			config.Seeds = nil
			config.Limits.SegmentBytes = row.before
			var c lockstep.Cluster
			check(t, c.Start(config, devices))
			for c.Members[0].Status().Commit.Segment() < 20 {
				_, err := c.Write(lockstep.Append("", 0, "s", nil))
				check(t, err)
			}
			check(t, c.Wait(time.Minute))

			c.Members = nil
			config.Limits.SegmentBytes = row.after
			config.RetainBytes = int64(row.retention)
			config.DeleteOld = true
			check(t, c.Start(config, devices))
			check(t, c.Wait(time.Minute))
			status := c.Members[0].Status()
			if kept := 20 - status.FirstLocal; kept != row.wantKept {
				t.Errorf("%d of the old segments are kept, not %d", kept, row.wantKept)
			}
		})
	}
}
