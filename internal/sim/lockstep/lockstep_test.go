package lockstep

import (
	"slices"
	"testing"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

// A follower refuses a frame that is too large, and so would every later leader's followers. So the leader must end a
// frame before that, even where its own limit on frames would let the next write in.
func TestNoLimitLetsALeaderSealAFrameThatIsTooLarge(t *testing.T) {
	config := replica.Config{Cluster: 1, Node: 1, Limits: replica.DefaultLimits(), Timing: replica.DefaultTiming()}
	config.Limits.FrameBytes = wire.MaxMessageBytes
	devices := store.Devices{Disk: disk.New(0)}
	var c Cluster
	if err := replica.Found(devices.Disk, 1, 1, []wire.Member{{ID: 1}}); err != nil {
		t.Fatal(err)
	}
	if err := c.Start(config, devices); err != nil {
		t.Fatal(err)
	}
	var writes []wire.Write
	for range 3 {
		batch := wire.NewBatch(slices.Repeat([]wire.Record{{Value: make([]byte, wire.MaxEntryBytes)}}, 7)...)
		writes = append(writes, &wire.AppendRequest{Append: wire.Append{Batches: []wire.StreamBatch{{Stream: "s", Batch: batch}}}})
	}
	results, err := c.Write(writes...)
	if err != nil || slices.ContainsFunc(results, func(result *wire.Result) bool { return result.Code != wire.OK }) {
		t.Fatalf("%+v, %v", results, err)
	}
	if batches, err := c.Read(c.Members[0]); err != nil || len(batches) != len(writes) {
		t.Errorf("%d batches were read back: %v", len(batches), err)
	}
}
