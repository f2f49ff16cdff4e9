package replica_test

import (
	"testing"
	"time"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/replica"
	"tideline/internal/core/state"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

func TestOnlyAConnectionThatIsOlderThanAProducersNewRowHasItsLateEventsPutOff(t *testing.T) {
	t.Parallel()
	f := &forgetful{t: t, version: 9}
	devices, config := store.Devices{Disk: disk.New(1)}, configFor(1)
	config.Seeds, config.Timing.ClientIdle, config.Timing.Checkpoint = nil, time.Minute, time.Second
	config.Limits.ShelfBytes = 0
	check(t, replica.Found(devices.Disk, config.Cluster, config.Node, []wire.Member{{ID: 1}}))
	restart := func() {
		f.Members = nil
		check(t, f.Start(config, devices))
		check(t, f.Wait(3*time.Second))
		f.connect("kgo")
	}
	restart()
	results, err := f.Write(&wire.ClientRequest{Action: wire.OpenID}, &wire.TopicRequest{Name: "t", Partitions: 1})
	check(t, err)
	f.id = uint64(state.ProducerID(results[0].Client))
	f.expect(protocol.None, 0, dated(1, "old 0")...)
	f.expect(protocol.None, 1, dated(2, "old 1")...)
	f.idleFor(config.Timing.ClientIdle + 10*time.Second)
	restart()
	check(t, f.Wait(time.Second))

	opening := wire.NewBatch(dated(f.Now().Milliseconds(), "new 0")...) // It comes another way.
	opening.Mark(wire.Producer{ID: f.id})
	request := &wire.AppendRequest{ToTopic: true, RetryHints: wire.RetryHints{KeepsTimes: true}}
	request.Batches = []wire.StreamBatch{{Stream: "t", Batch: opening}}
	if results, err = f.Write(request); err != nil || results[0].Code != wire.OK {
		t.Fatalf("the first batch after the purge got %+v, %v", results[0], err)
	}
	f.expect(protocol.NotEnoughReplicas, 1, dated(2, "old 1")...)

	f.connect("kgo")
	f.expect(protocol.None, 1, dated(1, "a late event")...)
	f.idleFor(3 * time.Second)
	restart()
	f.expect(protocol.None, 2, dated(1, "another")...)
}

func TestAMalformedBatchThatAsksForASightingIsRefused(t *testing.T) {
	t.Parallel()
	f := newForgetful(t, 9)
	request := &wire.AppendRequest{ToTopic: true}
	request.RetryHints.MayStartAgain, request.RetryHints.Sighted = true, wire.SightedOnConnecting
	if results, err := f.Write(request); err != nil || results[0].Code != wire.Invalid {
		t.Errorf("it got %+v, %v", results, err)
	}
}
