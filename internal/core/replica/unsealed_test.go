package replica_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

// markAsAcknowledgingUnsealed makes a stopped replica's disk say what those of 59dc9c7f do.
func (c *tail) markAsAcknowledgingUnsealed(id wire.NodeID) {
	var jobs store.Jobs
	var board notice.Board
	recovered, err := store.Recover(c.disks[id], store.Owner{Cluster: forkedCluster, Node: id}, 1, &board)
	check(c.t, err)
	m := &recovered.Manifest
	m.AcknowledgedUnsealed = true
	queue := store.New(recovered, store.Limits{SegmentBytes: wire.BlockBytes}, &jobs, &board)
	queue.SaveHints(m.Commit, m.Sightings, m.Evidence, m.Testimony)
	queue.Advance(0)
	for _, job := range jobs.Take() {
		if job.Kind == store.JobSeal {
			job.Run(store.Devices{Disk: c.disks[id]})
		}
	}
}

// Turning off strict recovery says that no machine was restored. It does not say that no unsealed frame was damaged.
func TestDisksThatAcknowledgedUnsealedFramesDoNotResumeByThemselves(t *testing.T) {
	t.Parallel()
	c := &tail{t: t, strict: true}
	c.begin([]wire.Write{lockstep.Append("", 0, "s", []byte("last"))})
	restartWithoutLeader := func() (leader wire.NodeID) {
		c.Members, c.strict = nil, false
		for id := range wire.NodeID(5) {
			if id+1 != c.leader {
				c.start(id + 1)
			}
		}
		check(t, c.Wait(10*time.Second))
		return c.Members[0].Status().Leader
	}
	for id := range wire.NodeID(5) {
		c.markAsAcknowledgingUnsealed(id + 1)
	}
	if leader := restartWithoutLeader(); leader != 0 {
		t.Fatalf("replica %d was elected by disks that could have lost frames unnoticed", leader)
	}
	c.start(c.leader)
	c.write("every voter is back")
	check(t, c.Wait(time.Second))
	if restartWithoutLeader() == 0 {
		t.Error("they wait, though they have since been admitted without strict recovery")
	}
}

// See journal/bugs/consensus/N62-a-resume-beside-a-damaged-write.md.
func TestAResumeBesideADamagedLastWriteLosesNothing(t *testing.T) {
	t.Parallel()
	t.Run("its seal shows it", func(t *testing.T) { resumeBesideADamagedLastWrite(t, nil) })
	t.Run("its floor record shows it, though its anchor is old", func(t *testing.T) { resumeBesideADamagedLastWrite(t, map[wire.NodeID]store.Anchor{}) })
}

// settledFive has five admitted replicas, and gives the leader and the others.
func settledFive(t *testing.T, anchors map[wire.NodeID]store.Anchor) (c *tail, leader wire.NodeID, others []wire.NodeID) {
	c = &tail{t: t, strict: true}
	c.begin([]wire.Write{lockstep.Append("", 0, "s", []byte("second"))})
	c.Members, c.anchors = nil, anchors
	for id := range wire.NodeID(5) {
		c.start(id + 1)
	}
	c.write("third")
	check(t, c.Wait(time.Second))
	leader = c.Members[0].Status().Leader
	return c, leader, slices.DeleteFunc([]wire.NodeID{1, 2, 3, 4, 5}, func(id wire.NodeID) bool { return id == leader })
}

// The entry is answered before any anchor covers it, so the two bad disks cannot know what they have lost.
func TestAResumeBesideTwoDisksThatLostWhatAllHadWrittenLosesNothing(t *testing.T) {
	t.Parallel()
	c, leader, others := settledFive(t, map[wire.NodeID]store.Anchor{})
	before, at := maps.Clone(c.anchors), c.member(leader).Status().Commit
	for _, m := range c.Members {
		m.Delay = func(kind store.JobKind) time.Duration {
			return map[store.JobKind]time.Duration{store.JobAnchor: time.Hour, store.JobSeal: time.Hour}[kind]
		}
	}
	backups := []disk.Image{c.disks[others[0]].Image(), c.disks[others[1]].Image()}
	c.write("acknowledged")
	entries := c.member(leader).Status().Entries
	if status := c.member(leader).Status(); status.Durable != at {
		t.Fatalf("the leader's log is durable to %v, beyond %v", status.Durable, at)
	}
	c.Members, c.anchors, c.Attended = nil, before, true
	for i, backup := range backups {
		c.disks[others[i]].RollBack(backup)
	}
	for _, id := range others[:3] {
		c.start(id)
	}
	c.write("after the resume")
	check(t, c.Wait(time.Second))
	for _, m := range c.Members {
		if status := m.Status(); status.Entries != entries+1 || m.Posted[notice.DiskRolledBack] {
			t.Errorf("replica %d has %d entries, not %d, or knew of its loss", status.Node, status.Entries, entries+1)
		}
	}
}

func resumeBesideADamagedLastWrite(t *testing.T, anchors map[wire.NodeID]store.Anchor) {
	c, leader, others := settledFive(t, anchors)
	c.stop(others[2])
	c.stop(others[3])
	oldAnchor := anchors[others[1]]
	c.write("just before the last")
	at := c.member(leader).Status().Commit
	c.write("acknowledged")
	entries := c.member(leader).Status().Entries
	c.Members = nil
	c.disks[others[1]].FlipBit(store.SegmentName(at.Segment()), at.Within()+wire.StampBytes+wire.FrameHeaderBytes, 0)
	if anchors != nil {
		anchors[others[1]] = oldAnchor
	}
	for _, id := range others[1:] {
		c.start(id)
	}
	if check(t, c.Wait(10*time.Second)); c.Members[0].Status().Leader != 0 {
		t.Fatal("they went on without the operator's word")
	}

	c.Attended = true
	if check(t, c.Wait(10*time.Second)); c.Members[0].Status().Leader != 0 {
		t.Fatal("the operator's true word elected a leader that lacks the entry")
	}
	if standing := c.member(others[1]).Status().Standing; standing != wire.Lost {
		t.Errorf("the damaged disk is %v", standing)
	}
	c.start(leader)
	c.write("after a holder's return")
	check(t, c.Wait(time.Second))
	aside, err := store.ListSetAside(c.disks[leader])
	if check(t, err); len(aside) != 0 || c.member(leader).Status().Entries != entries+1 {
		t.Errorf("the holder has set aside %v, and has %d entries, not %d", aside, c.member(leader).Status().Entries, entries+1)
	}
}
