package raft

import (
	"testing"
	"time"

	"tideline/internal/core/base/timing"
	"tideline/internal/core/raft/health"
	"tideline/internal/core/wire"
)

func TestARelayOnASlowLinkStopsMovingOnFromTransfersThatAdvance(t *testing.T) {
	c := &cluster{t: t}
	c.command("cluster", []string{"3"})
	n := c.machine("1").Node
	n.timers = timing.For(0)
	r := &relay{Node: n, sourcing: sourcing{prospects: map[wire.NodeID]prospect{}}}
	n.role = r
	// waitFor is how long the relay stays with a source that owes it a frame.
	waitFor := func(source wire.NodeID, arriving bool) time.Duration {
		began := n.now
		n.enrol(source).touchUntil = began + time.Hour
		r.prospects[source] = prospect{leader: 1}
		r.source, r.suppliedAt, r.confirmedAt = source, began, began
		r.beacon.Commit.End = n.log.Commit().End + 1
		for r.fit(source) {
			n.now += 50 * time.Millisecond
			if arriving {
				n.PartArrived(source, health.Arrival{MessageBytes: 8 << 20})
			}
			r.judgeSource()
		}
		return n.now - began
	}
	const prompt = 1500 * time.Millisecond
	if waited := waitFor(2, true); waited > prompt {
		t.Errorf("it waited %v for the first slow source, whose own link may be at fault", waited)
	}
	if waited := waitFor(3, true); waited < 15*time.Second {
		t.Errorf("it left the second after %v, though 8 MB take 13 s on half of 10 Mbit/s", waited)
	}
	if waited := waitFor(2, false); waited > prompt {
		t.Errorf("it waited %v for a source that sent nothing", waited)
	}
	n.now += 2 * time.Minute
	if waited := waitFor(3, true); waited > prompt {
		t.Errorf("long afterwards, it waited %v for a slow source", waited)
	}
}
