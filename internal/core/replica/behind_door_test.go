package replica_test

import (
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/state"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

// A node that is behind keeps its producers, and passes their writes on. By its own state every connection is old.
func TestANodeThatIsBehindHangsUpOnAForgottenProducerOnlyOnce(t *testing.T) {
	t.Parallel()
	f := &forgetful{t: t}
	for id := wire.NodeID(1); id <= 3; id++ {
		devices, config := store.Devices{Disk: disk.New(uint64(id))}, configFor(id)
		config.Timing.ClientIdle, config.Limits.ShelfBytes = forgetAfter, 0
		check(t, replica.Found(devices.Disk, config.Cluster, id, []wire.Member{{ID: 1}, {ID: 2}, {ID: 3}}))
		check(t, f.Start(config, devices))
	}
	check(t, f.Wait(3*time.Second))
	results, err := f.Write(&wire.ClientRequest{Action: wire.OpenID}, &wire.TopicRequest{Name: "t", Partitions: 1})
	check(t, err)
	behind := f.Members[0]
	if behind.Status().Role == wire.Leader {
		behind = f.Members[1]
	}
	mark := wire.Producer{ID: uint64(state.ProducerID(results[0].Client))}
	produce := func() wire.Code {
		batch := wire.NewBatch(wire.Record{Time: f.Now().Milliseconds()})
		batch.Mark(mark)
		request := &wire.AppendRequest{ToTopic: true, RetryHints: wire.RetryHints{KeepsTimes: true}}
		request.ID, request.Batches = 1, []wire.StreamBatch{{Stream: "t", Batch: batch}}
		behind.Submit(request)
		check(t, f.Until(func() bool {
			results = behind.Results()
			return len(results) > 0
		}))
		return results[0].Code
	}
	if code := produce(); code != wire.OK {
		t.Fatalf("the first batch got %v", code)
	}
	behind.IsHung = true
	for range 64 { // More than it takes without writing.
		_, err := f.Write(lockstep.Append("", 0, "other", make([]byte, 1<<19)))
		check(t, err)
	}
	f.idleFor(replica.DefaultTiming().ClientIdle / state.PressedIdleDivisor)

	mark.Epoch++
	for range 2 {
		if code := produce(); code != wire.Busy {
			t.Fatalf("on the old connection the producer got %v", code)
		}
	}
	behind.Connect()
	if code := produce(); code != wire.OK {
		t.Errorf("on a new connection the producer got %v", code)
	}
}
