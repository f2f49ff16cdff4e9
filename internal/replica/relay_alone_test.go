package replica_test

import (
	"testing"
	"time"

	"tideline/internal/notice"
	"tideline/internal/replica"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
	"tideline/internal/store"
	"tideline/internal/wire"
)

// The relay joins by a snapshot, and the log then stays quiet.
func TestARelayOfASoleVoterAwaitsNoHolder(t *testing.T) {
	t.Parallel()
	var c lockstep.Cluster
	voter, relay, directory := configFor(1), configFor(wire.FirstRelay), disk.New(1)
	voter.Seeds, relay.Seeds = nil, []wire.NodeID{1}
	voter.Limits.SegmentBytes, voter.Limits.CacheBytes = tinySegment, tinySegment
	check(t, replica.Found(directory, voter.Cluster, 1, []wire.Member{{ID: 1}}))
	check(t, c.Start(voter, store.Devices{Disk: directory}))
	for range 40 {
		_, err := c.Write(lockstep.Append("", 0, "s", nil))
		check(t, err)
	}
	check(t, c.Wait(15*time.Second))
	check(t, c.Start(relay, store.Devices{Disk: disk.New(2)}))
	check(t, c.Wait(15*time.Second))
	if posted := c.Members[1].Posted; !posted[notice.Admitted] || posted[notice.HolderAwaited] {
		t.Errorf("the relay posted %v", posted)
	}
}
