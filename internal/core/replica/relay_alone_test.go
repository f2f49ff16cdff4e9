package replica_test

import (
	"strings"
	"testing"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/replica"
	"tideline/internal/core/state"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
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

func TestARelayThatStartsBeforeTheVotersReportsNoLoss(t *testing.T) {
	t.Parallel()
	c := lockstep.Cluster{Transit: 20 * time.Millisecond}
	voter, relay, directory := configFor(1), configFor(wire.FirstRelay), disk.New(1)
	voter.Seeds, relay.Seeds, relay.StrictRecovery = nil, []wire.NodeID{1}, true
	check(t, c.Start(relay, store.Devices{Disk: disk.New(2)}))
	check(t, c.Wait(15*time.Second))
	check(t, replica.Found(directory, voter.Cluster, 1, []wire.Member{{ID: 1}}))
	check(t, c.Start(voter, store.Devices{Disk: directory}))
	check(t, c.Wait(3*time.Second))
	if posted := c.Members[0].Posted; !posted[notice.Admitted] || posted[notice.FramesForgotten] {
		t.Errorf("the relay posted %v", posted)
	}
}

// The door fails a batch for good if its read back is unavailable, and has it sent again if that is busy.
func TestARelayThatIsFillingInPutsOffAReadBack(t *testing.T) {
	t.Parallel()
	c := lockstep.Cluster{Transit: 100 * time.Millisecond}
	voter, relay, directory := configFor(1), configFor(wire.FirstRelay), disk.New(1)
	voter.Seeds, relay.Seeds = nil, []wire.NodeID{1}
	voter.Limits.SegmentBytes, voter.Limits.CacheBytes = tinySegment, tinySegment
	check(t, replica.Found(directory, voter.Cluster, 1, []wire.Member{{ID: 1}}))
	check(t, c.Start(voter, store.Devices{Disk: directory}))
	write := func(request wire.Write) *wire.Result {
		results, err := c.Write(request)
		check(t, err)
		return results[0]
	}
	producer := uint64(state.ProducerID(write(&wire.ClientRequest{Action: wire.OpenID}).Client))
	write(&wire.TopicRequest{Name: "t", Partitions: 1})
	for range 200 {
		write(lockstep.Append("", 0, "s", nil))
	}
	request := lockstep.Append("", 0, "t", nil)
	request.ToTopic = true
	request.Batches[0].Batch.Mark(wire.Producer{ID: producer})
	write(request)
	check(t, c.Wait(15*time.Second))

	check(t, c.Start(relay, store.Devices{Disk: disk.New(2)}))
	filling := c.Members[1]
	check(t, c.Until(func() bool { return filling.Posted[notice.Admitted] }))
	readBack := wire.ReadRequest{ID: 1, ReadBack: &wire.ReadBack{Producer: producer, Stream: "t", Until: 1}, Credit: 1}
	filling.Tell(new(readBack))
	check(t, c.Wait(50*time.Millisecond))
	if results := filling.Results(); len(results) != 1 || results[0].Code != wire.Busy || !strings.Contains(results[0].Detail, "missing") {
		t.Errorf("the read back was not put off for the gap: %+v", results)
	}
	check(t, c.Wait(time.Minute))
	if batches, err := c.ReadWith(filling, readBack); err != nil || len(batches) != 1 {
		t.Errorf("once the gap was filled, the read back got %d batches: %v", len(batches), err)
	}
}
