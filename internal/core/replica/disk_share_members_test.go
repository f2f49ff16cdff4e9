package replica_test

import (
	"slices"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

// The room of a learner that has yet to catch up commits nothing.
// Replica 2 is down, so the majority needs the short disk of replica 1.
func TestALearnersRoomForgivesNoShare(t *testing.T) {
	t.Parallel()
	c := newCrampedWith(t, func(config *replica.Config) {
		if config.Node == 3 {
			config.RetainBytes = 500 * crampedSegment
		}
	})
	c.handOverTo(1)
	learner := configFor(4)
	learner.HasArchive, learner.RetainBytes = true, 500*crampedSegment
	learner.Limits.SegmentBytes, learner.Limits.FrameBytes, learner.Limits.CacheBytes = crampedSegment, wire.BlockBytes, crampedSegment
	c.Members = slices.Delete(c.Members, 1, 2)
	check(t, c.Wait(3*time.Second))
	check(t, c.Start(learner, store.Devices{Disk: disk.New(4), Archive: c.archive}))
	check(t, c.Wait(3*time.Second))
	c.Alter = func(envelope *wire.Envelope) { // It gets no frames, and so no vote.
		if _, isPeerStatus := envelope.Body.(*wire.PeerStatus); envelope.To == 4 && !isPeerStatus {
			envelope.To = 2
		}
	}
	if code := c.try(&wire.MemberRequest{Add: wire.Member{ID: 4, Addr: "d:1", Peer: "d:2"}}); code != wire.OK {
		t.Fatalf("adding the learner gave %v", code)
	}
	c.leaveRoom(20, 0)
	check(t, c.Wait(3*time.Second))
	for _, to := range []wire.NodeID{1, 3, 1, 3} {
		c.handOverTo(to)
		c.fillAs("mallory")
		if code := c.appendAs("alice", 0); code != wire.OK {
			t.Fatalf("after a handover to %d another user's append gave %v", to, code)
		}
	}
}

// Replica 3 follows, and knows of no majority that has room, so it forgives nothing.
// Retention keeps up, but for an outage of the archive.
func TestNobodyStaysRefusedByAReplicaThatCouldNotForgive(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*cramped){
		"one is down": func(c *cramped) {
			c.Members = slices.DeleteFunc(c.Members, func(m *lockstep.Member) bool { return m.Status().Node == 2 })
		},
	} {
		c := newCramped(t)
		c.resumes()
		c.handOverTo(1)
		change(c)
		c.leaveRoom(12, 0, 1, 2)
		for c.leader().Commit.Segment() < 120 {
			if code := c.appendAs("alice", crampedSegment/2); code != wire.OK {
				t.Fatalf("%s: with the archive up, an append gave %v", name, code)
			}
			check(t, c.Wait(5*time.Second))
		}
		c.handOverTo(3)
		c.archive.Before = func(disk.Operation) error { return disk.ErrDevice }
		start := c.leader().Commit.Segment()
		c.fillAs("alice")
		if hers := c.leader().Commit.Segment() - start; hers < 8 {
			t.Errorf("%s: with the archive down she got %d segments", name, hers)
		}
		if !c.resumes() || c.appendAs("alice", wire.BlockBytes) != wire.OK {
			t.Errorf("%s: her appends did not resume once the archive was mended", name)
		}
	}
}
