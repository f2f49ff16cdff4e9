package replica_test

import (
	"testing"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

// Each append has three blocks' worth of batches, and a stream gets only one block in each round of commits.
func TestAStreamCannotOutrunItsIndex(t *testing.T) {
	t.Parallel()
	const appends, batches = 30, 3 * 1024
	directory, config := disk.New(1), configFor(1)
	check(t, replica.Found(directory, config.Cluster, 1, []wire.Member{{ID: 1}}))
	config.Seeds = nil
	config.Limits = replica.DefaultLimits()
	config.Limits.IndexFanout = 2
	config.Limits.UsualFlightBytes = 64 << 10
	config.Limits.UncommittedBytes = 64 << 10
	var c lockstep.Cluster
	check(t, c.Start(config, store.Devices{Disk: directory}))

	var flood []wire.Write
	for range appends {
		request := new(wire.AppendRequest)
		for range batches {
			request.Batches = append(request.Batches, wire.StreamBatch{Stream: "s", Batch: wire.NewBatch(wire.Record{})})
		}
		flood = append(flood, request)
	}
	results, err := c.Write(flood...)
	check(t, err)
	for _, result := range results {
		if result.Code != wire.OK {
			t.Fatalf("an append got %+v", result)
		}
	}
	if loose := c.Members[0].LoosePointers("s"); loose > 4*batches {
		t.Errorf("%d of the stream's %d pointers are in memory", loose, appends*batches)
	}
}
