package replica_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

const forkedCluster wire.ClusterID = 7

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startHistory founds three replicas and appends the values, each to the stream of its own name. Lockstep is
// deterministic, so two histories have the same terms and positions, as if every disk had forgotten the first.
func startHistory(t *testing.T, values ...string) *lockstep.Cluster {
	c := new(lockstep.Cluster)
	members := []wire.Member{{ID: 1}, {ID: 2}, {ID: 3}}
	for _, member := range members {
		directory := disk.New(uint64(member.ID))
		check(t, replica.Found(directory, forkedCluster, member.ID, members))
		check(t, c.Start(configFor(member.ID), store.Devices{Disk: directory}))
	}
	for _, value := range values {
		_, err := c.Write(lockstep.Append("", 0, value, []byte(value)))
		check(t, err)
	}
	return c
}

func configFor(id wire.NodeID) replica.Config {
	limits := replica.DefaultLimits()
	limits.BlankedSegments = 0 // Many tests bring a collection about by an erasure.
	return replica.Config{
		Cluster: forkedCluster, Node: id, Self: wire.Member{ID: id}, Seeds: []wire.NodeID{1, 2, 3},
		Limits: limits, Timing: replica.DefaultTiming(),
	}
}

func TestARelayFromAnotherHistoryExplainsItselfAndAnswersNoRead(t *testing.T) {
	t.Parallel()
	relayHas := []string{"a", "b", "b"}
	for _, clusterHas := range [][]string{
		{"a", "c"},                // The cluster's log is shorter.
		{"a", "c", "c"},           // It ends at the same term and position.
		{"a", "c", "c", "d"},      // Its next frame would apply without complaint.
		{"a", "c", "c", "c", "b"}, // Its next frame would fail an assertion.
	} {
		t.Run(fmt.Sprint(clusterHas), func(t *testing.T) {
			relayDevices := store.Devices{Disk: disk.New(9)}
			old := startHistory(t, relayHas...)
			check(t, old.Start(configFor(wire.FirstRelay), relayDevices))
			batches, err := old.Read(old.Members[3])
			if err != nil || len(batches) != len(relayHas) {
				t.Fatalf("in its own history the relay gave %d batches and %v", len(batches), err)
			}
			check(t, old.Wait(2*time.Second))

			current := startHistory(t, clusterHas...)
			for range 2 { // A supervisor restarts it.
				check(t, current.Start(configFor(wire.FirstRelay), relayDevices))
				batches, err := current.Read(current.Members[3])
				if !errors.Is(err, replica.ErrForked) || len(batches) > 0 {
					t.Fatalf("the relay gave %d batches and %v", len(batches), err)
				}
				current.Members = current.Members[:3]
			}
		})
	}
}
