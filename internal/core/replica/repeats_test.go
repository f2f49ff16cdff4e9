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

func TestAKafkaRetryIsAnsweredAsSoonAsItsOriginalCommits(t *testing.T) {
	t.Parallel()
	var c lockstep.Cluster
	for id := range wire.NodeID(3) {
		devices, config := store.Devices{Disk: disk.New(uint64(id))}, configFor(id+1)
		check(t, replica.Found(devices.Disk, config.Cluster, config.Node, []wire.Member{{ID: 1}, {ID: 2}, {ID: 3}}))
		check(t, c.Start(config, devices))
	}
	check(t, c.Wait(3*time.Second))
	results, err := c.Write(&wire.ClientRequest{Action: wire.OpenID}, &wire.TopicRequest{Name: "t", Partitions: 1})
	check(t, err)
	check(t, c.Wait(time.Second))
	leader := c.Members[c.Members[0].Status().Leader-1]
	const original, other, retry = 11, 12, 13
	submit := func(id wire.RequestID) {
		request := lockstep.Append("", 0, "t", nil)
		request.ID = id
		if id != other {
			request.ToTopic = true
			request.Batches[0].Batch.Mark(wire.Producer{ID: uint64(state.ProducerID(results[0].Client))})
		}
		leader.Submit(request)
	}

	submit(original)
	check(t, c.Wait(time.Millisecond))
	submit(other)
	submit(retry)
	savedAt, end := make(map[wire.RequestID]time.Duration), c.Now()+time.Second
	check(t, c.Until(func() bool {
		for _, result := range leader.Results() {
			if savedAt[result.ID] != 0 || !result.Code.Saved() || result.Repeat != (result.ID == retry) {
				t.Errorf("a wrong or second result: %+v", result)
			}
			savedAt[result.ID] = c.Now()
		}
		return c.Now() > end
	}))
	if savedAt[other] <= savedAt[original] || savedAt[retry] != savedAt[original] {
		t.Errorf("the original was answered at %v, the next frame at %v and the retry at %v", savedAt[original], savedAt[other], savedAt[retry])
	}
}

// The others may have elected a leader, which has saved a later batch. That would show that this copy is no retry.
func TestALeaderThatIsCutOffDoesNotCallFranzGosNumberZeroSaved(t *testing.T) {
	t.Parallel()
	var c lockstep.Cluster
	for id := range wire.NodeID(3) {
		devices, config := store.Devices{Disk: disk.New(uint64(id))}, configFor(id+1)
		check(t, replica.Found(devices.Disk, config.Cluster, config.Node, []wire.Member{{ID: 1}, {ID: 2}, {ID: 3}}))
		check(t, c.Start(config, devices))
	}
	check(t, c.Wait(3*time.Second))
	results, err := c.Write(&wire.ClientRequest{Action: wire.OpenID}, &wire.TopicRequest{Name: "t", Partitions: 1})
	check(t, err)
	leader := c.Members[c.Members[0].Status().Leader-1]
	isCalledSaved := func() bool {
		request := lockstep.Append("", 0, "t", nil)
		request.ToTopic, request.RetryHints.OpensAlone = true, true
		request.Batches[0].Batch.Mark(wire.Producer{ID: uint64(state.ProducerID(results[0].Client))})
		leader.Submit(request)
		check(t, c.Wait(time.Second))
		answers := leader.Results()
		return len(answers) > 0 && answers[0].Code.Saved()
	}
	for _, which := range []string{"the batch", "its retry"} {
		if !isCalledSaved() {
			t.Fatalf("%s failed with no fault", which)
		}
	}
	c.Members = []*lockstep.Member{leader}
	if isCalledSaved() {
		t.Error("the copy was called saved")
	}
}
