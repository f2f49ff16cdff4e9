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

// The uncommitted frame ends a segment. So the frame that replaces it belongs before the files that are allocated after the restart.
func TestAFullReplicaGivesUpAFrameThatEndedASegment(t *testing.T) {
	t.Parallel()
	var configs []replica.Config
	c := newCrampedWith(t, func(config *replica.Config) {
		config.Limits.CacheBytes = 64 * crampedSegment
		configs = append(configs, *config)
	})
	index := int(c.leader().Node) - 1
	leader, others := c.Members[index], slices.Delete(slices.Clone(c.Members), index, index+1)
	c.fill(index)
	c.Members = []*lockstep.Member{leader}
	request := lockstep.Append("", 0, "s", make([]byte, crampedSegment))
	request.ID = 1
	leader.Submit(request)
	check(t, c.Wait(50*time.Millisecond))
	if status := leader.Status(); status.Durable.Segment() == status.Commit.Segment() {
		t.Fatalf("the frame that is not committed ends at %v, within its segment", status.Durable)
	}

	c.Members = others
	check(t, c.Wait(5*time.Second))
	check(t, c.Start(configs[index], store.Devices{Disk: c.disks[index], Archive: c.archive}))
	if !c.resumes() {
		t.Fatal("a majority has room, and takes no append")
	}
	if status := c.Members[2].Status(); status.DiskFull || status.Entries != c.leader().Entries {
		t.Errorf("it has %d of %d entries, and keeps the segments from %d", status.Entries, c.leader().Entries, status.FirstLocal)
	}
}

// newFullRelay adds a relay as member 3, and returns its config. Its disk is full, and it has dropped all that it may.
func newFullRelay(t *testing.T) (c *cramped, config replica.Config) {
	c = newCrampedWith(t, func(each *replica.Config) {
		each.Limits.CacheBytes = 64 * crampedSegment
		config = *each
	})
	config.Node, config.Self, config.Seeds = wire.FirstRelay, wire.Member{ID: wire.FirstRelay}, []wire.NodeID{1, 2, 3}
	c.disks = append(c.disks, disk.New(3))
	check(t, c.Start(config, store.Devices{Disk: c.disks[3], Archive: c.archive}))
	c.resumes()
	c.fill(3)
	return c, config
}

func (c *cramped) appendHalfSegments(count int) {
	var burst []wire.Write
	for range count {
		burst = append(burst, lockstep.Append("", 0, "s", make([]byte, crampedSegment/2)))
	}
	_, err := c.Write(burst...)
	check(c.T, err)
}

// The burst fills the relay's disk before it comes to the record of what is archived.
func TestAFullRelayDropsWhatIsArchived(t *testing.T) {
	t.Parallel()
	c, _ := newFullRelay(t)
	c.appendHalfSegments(50)
	check(t, c.Wait(time.Minute))
	if status := c.Members[3].Status(); status.DiskFull || status.Durable < c.leader().Commit {
		t.Errorf("the relay has synced to %v of %v, and keeps the segments from %d", status.Durable, c.leader().Commit, status.FirstLocal)
	}
	c.disks[3].Capacity *= 4
	check(t, c.Wait(10*time.Second))
	if status := c.Members[3].Status(); status.DiskFull || status.Durable < c.leader().Commit {
		t.Errorf("with room, the relay has synced to %v", status.Durable)
	}
}

// The second burst takes the relay out of its source's cache too.
func TestAFullRelayWaitsForTheArchiveThroughARestart(t *testing.T) {
	t.Parallel()
	for _, burst := range []int{20, 150} {
		c, config := newFullRelay(t)
		c.archive.Before = func(disk.Operation) error { return disk.ErrDevice }
		unarchived := c.leader().Commit.Segment()
		c.appendHalfSegments(burst)
		check(t, c.Wait(time.Minute))
		if status := c.Members[3].Status(); !status.DiskFull || status.FirstLocal > unarchived {
			t.Errorf("burst of %d: segment %d is not archived, and the relay keeps those from %d", burst, unarchived, status.FirstLocal)
		}

		c.Members = c.Members[:3]
		check(t, c.Start(config, store.Devices{Disk: c.disks[3], Archive: c.archive}))
		c.resumes()
		check(t, c.Wait(time.Minute))
		if status := c.Members[3].Status(); status.DiskFull || status.Entries != c.leader().Entries {
			t.Fatalf("burst of %d: the relay has %d of %d entries", burst, status.Entries, c.leader().Entries)
		}
		if batches, err := c.Read(c.Members[3]); err != nil || len(batches) != int(c.leader().Entries) {
			t.Errorf("burst of %d: it gave %d of %d entries: %v", burst, len(batches), c.leader().Entries, err)
		}
	}
}

// A relay's segment_mb follows its own retain_mb, which may be far less than the replicas'. Their segments then overrun its files.
func TestARelayWithSmallerFilesIsCuredAfterABurst(t *testing.T) {
	t.Parallel()
	var config replica.Config
	c := newCrampedWith(t, func(each *replica.Config) {
		each.Limits.CacheBytes = 64 * crampedSegment
		config = *each
	})
	config.Node, config.Self, config.Seeds = wire.FirstRelay, wire.Member{ID: wire.FirstRelay}, []wire.NodeID{1, 2, 3}
	config.Limits.SegmentBytes, config.RetainBytes = crampedSegment/8, crampedSegment
	c.disks = append(c.disks, disk.New(3))
	check(t, c.Start(config, store.Devices{Disk: c.disks[3], Archive: c.archive}))
	c.resumes()
	c.leaveRoom(4, 3)
	c.appendHalfSegments(50)
	check(t, c.Wait(5*time.Minute))
	if status := c.Members[3].Status(); status.DiskFull || status.Durable < c.leader().Commit {
		t.Fatalf("the relay has synced to %v of %v, and keeps the segments from %d", status.Durable, c.leader().Commit, status.FirstLocal)
	}
	if batches, err := c.Read(c.Members[3]); err != nil || len(batches) != int(c.leader().Entries) {
		t.Errorf("it gave %d of %d entries: %v", len(batches), c.leader().Entries, err)
	}
}

// The follower has no checkpoint yet, so it can drop nothing before it has written one.
func TestAFullFollowerIsCuredThoughAnAppendOverranItsFile(t *testing.T) {
	t.Parallel()
	for _, segments := range []int{2, 8} {
		c := newUncheckpointed(t)
		index := int(c.leader().Node) % 3
		c.growTo(14, 0)
		c.fill(index)
		c.append(segments * crampedSegment)
		c.growTo(19, 0)
		c.archive.Before = nil
		check(t, c.Wait(2*time.Minute))
		if status := c.Members[index].Status(); status.DiskFull || status.Durable < c.leader().Commit {
			t.Errorf("after an append of %d segments the follower has synced to %v of %v", segments, status.Durable, c.leader().Commit)
		}
	}
}
