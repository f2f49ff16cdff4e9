package raft

import (
	"testing"
	"time"

	"tideline/internal/core/raft/health"
	"tideline/internal/core/wire"
)

func TestResultsDoNotWaitBehindAFollowersBacklog(t *testing.T) {
	c := &cluster{t: t, quiet: true}
	c.run("cluster 3; elect 1; pause 3")
	leader := c.machine("1")
	leader.config.WindowBytes = 16 << 20
	for range 256 {
		leader.Propose(nil, 0)
		c.settle()
	}
	leader.Send(2, new(wire.Forwarded))
	leader.Send(3, new(wire.Forwarded))
	sharesLane := map[wire.NodeID]bool{}
	for _, envelope := range leader.Emit() {
		if _, isForwarded := envelope.Body.(*wire.Forwarded); isForwarded {
			sharesLane[envelope.To] = envelope.Lane() == wire.DataLane
		}
	}
	if len(sharesLane) != 2 || !sharesLane[2] || sharesLane[3] {
		t.Errorf("only 3 has a backlog, and the results that go with the frames are %v", sharesLane)
	}
}

// The follower's probes are unanswered and a slow message is arriving. The leader replicates all the while, or nothing.
func TestOnlyALeaderThatIsNotBusyIsRaced(t *testing.T) {
	for _, bytesPerStep := range []uint64{0, 1 << 20} {
		c := &cluster{t: t, quiet: true}
		c.run("cluster 3; elect 1; wait 100ms")
		node := c.machine("2")
		f := node.role.(*follower)
		for range 30 {
			f.now += 10 * time.Millisecond
			f.report.ReplicatedBytes += bytesPerStep
			node.PartArrived(1, health.Arrival{MessageBytes: 1 << 20, Bytes: 1 << 19, Elapsed: 200 * time.Millisecond})
			f.judgeLeader()
		}
		if raced := f.race.startedAt != 0; raced != (bytesPerStep == 0) {
			t.Errorf("at %d bytes a step, raced is %t", bytesPerStep, raced)
		}
	}
}
