package replica_test

import (
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

// The log is held to 40 segments, and each disk has room for 60.
func TestADiskWithRoomForItsRetentionIsNeverSaidToBeFilling(t *testing.T) {
	t.Parallel()
	const file = 256 * wire.BlockBytes
	c := &cramped{T: t}
	watch := func(while string, seconds int) {
		for range seconds {
			check(t, c.Wait(time.Second))
			for i, member := range c.Members {
				if room := member.Status().Room; room.IsLow {
					t.Fatalf("while %s, replica %d says %+v", while, i+1, room)
				}
			}
		}
	}
	for i := range 3 {
		c.disks = append(c.disks, disk.New(uint64(i)))
		c.disks[i].Capacity = 60 * file
		config := configFor(wire.NodeID(i + 1))
		config.HasArchive, config.DeleteOld, config.Format, config.RetainBytes = false, true, true, 40*file
		config.Limits.SegmentBytes, config.Limits.FrameBytes, config.Limits.CacheBytes = file, wire.BlockBytes, file
		check(t, replica.Found(c.disks[i], config.Cluster, config.Node, []wire.Member{{ID: 1}, {ID: 2}, {ID: 3}}))
		check(t, c.Start(config, store.Devices{Disk: c.disks[i]}))
	}
	if watch("prewarming", 10); c.disks[0].Used() < 40*file {
		t.Fatalf("only %d bytes were prewarmed", c.disks[0].Used())
	}
	for segment := range wire.Segment(30) {
		c.growTo(segment, 0)
		watch("the log grows", 1)
	}
	c.disks[0].Capacity -= 8 * file // Other files.
	if check(t, c.Wait(3*time.Second)); !c.Members[0].Status().Room.IsLow {
		t.Errorf("after other files took 8 segments' room, it says %+v", c.Members[0].Status().Room)
	}
}
