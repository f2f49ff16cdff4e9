package replica_test

import (
	"testing"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/sim/lockstep"
)

// A client of another cluster may send appends behind its Hello, and they share a bundle with other clients'.
func TestABundlesAppendsFromAConnectionThatWasTurnedAwayAreDropped(t *testing.T) {
	t.Parallel()
	const welcomed, stranger = 1, 99
	c := startLoneLeader(t, replica.DefaultLimits())
	leader, now := c.Members[0], replica.Now{Steady: c.Now()}
	hello := &wire.Hello{Version: wire.ProtocolVersion, Cluster: leader.Status().Cluster + 1}
	leader.Step(now, replica.FromClient{Connection: stranger, Message: hello})
	bundle := &wire.UserBundle{Door: t}
	bundle.Reset("")
	for _, connection := range []uint64{stranger, welcomed, stranger} {
		bundle.Add(connection, lockstep.Append("", 0, "s", nil))
	}
	leader.Step(now, replica.FromDoor{Bundle: bundle})
	if queued := leader.QueuedWrites(); queued != 1 {
		t.Errorf("%d appends were queued, where only one client was welcome", queued)
	}
}
