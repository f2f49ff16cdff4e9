package replica_test

import (
	"slices"
	"testing"
	"time"

	"tideline/internal/replica"
	"tideline/internal/sim/lockstep"
	"tideline/internal/store"
)

// The uncommitted frame ends a segment. So the frame that replaces it belongs before the files that are allocated after the restart.
func TestAFullReplicaGivesUpAFrameThatEndedASegment(t *testing.T) {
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
