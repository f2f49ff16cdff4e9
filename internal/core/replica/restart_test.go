package replica_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/base/notice"
	"tideline/internal/core/replica"
	"tideline/internal/core/state"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/lockstep"
)

// The machines are only saved and resumed. They keep no memory marks, so their disks must remember the sign.
func TestResumedMachinesKeepTheirDisksAndMakeNoBet(t *testing.T) {
	t.Parallel()
	for name, endWait := range map[string]func(*tail){
		"every voter returns":  func(c *tail) { c.start(c.leader) },
		"the operator resumes": func(c *tail) { c.Attended = true },
	} {
		c := newTail(t, "last")
		resumed := slices.Clone(c.Members)
		c.SignalLoad()
		for _, m := range resumed {
			c.Members = []*lockstep.Member{m}
			if err := c.Wait(time.Second); !errors.Is(err, replica.ErrLoaded) {
				t.Fatalf("a replica that was loaded ends with %v", err)
			}
		}
		c.Members = nil
		for _, m := range resumed {
			c.start(m.Status().Node)
		}
		check(t, c.Wait(10*time.Second))
		if status := c.Members[0].Status(); status.Standing != wire.Unproven || status.Leader != 0 {
			t.Fatalf("with a voter away a replica is %v, and follows %d", status.Standing, status.Leader)
		}
		endWait(c)
		if check(t, c.Wait(5*time.Second)); c.Members[0].Status().Standing != wire.Proven {
			t.Errorf("%s, and the cluster still waits", name)
		}
	}
}

func TestAReplicaWhoseLogDoesNotLinkToItsCheckpointIsRebuilt(t *testing.T) {
	t.Parallel()
	c := newTail(t, "second")
	c.start(c.leader)
	c.write("before the checkpoint")
	check(t, c.Wait(time.Second))
	other, err := state.Decode(c.member(c.leader).State().Freeze().Encode())
	check(t, err)
	other.Digest[0]++
	c.write("after it")
	check(t, c.Wait(10*time.Millisecond))
	c.stop(c.leader)

	var jobs store.Jobs
	disk := c.disks[c.leader]
	recovered, err := store.Recover(disk, store.Owner{Cluster: forkedCluster, Node: c.leader}, 1, new(notice.Board))
	check(t, err)
	checkpoint, err := recovered.Manifest.Checkpoint.WriteNext(disk, other.LogID, other.Freeze().Encode())
	check(t, err)
	queue := store.New(recovered, store.Limits{SegmentBytes: wire.BlockBytes}, &jobs, new(notice.Board))
	queue.SetCheckpoint(checkpoint)
	queue.Advance(0)
	for _, job := range jobs.Take() {
		if job.Kind == store.JobSeal {
			job.Run(store.Devices{Disk: disk})
		}
	}

	if c.start(c.leader); c.member(c.leader).Status().Standing != wire.Lost {
		t.Fatalf("it starts %v", c.member(c.leader).Status().Standing)
	}
	check(t, c.Wait(10*time.Second))
	if got, want := c.member(c.leader).Status(), c.Members[0].Status(); got.Standing != wire.Proven || got.Entries != want.Entries {
		t.Errorf("it is %v, with %d entries of %d", got.Standing, got.Entries, want.Entries)
	}
}

// Each frame still has two sound copies.
func TestDamageToDifferentFramesOfThreeDisksStopsNothing(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "K51")
	resumesAfter := func(damaged int) bool {
		c := &tail{t: t, strict: true}
		c.begin([]wire.Write{lockstep.Append("", 0, "s", []byte("second"))})
		c.stop(c.Members[0].Status().Node)
		c.write("under a new leader")
		check(t, c.Wait(time.Second))
		for _, m := range c.Members[:damaged] {
			at := m.Status().Commit
			c.write("on three disks")
			check(t, c.Wait(10*time.Millisecond))
			c.disks[m.Status().Node].FlipBit(store.SegmentName(at.Segment()), at.Within()+wire.StampBytes+wire.FrameHeaderBytes, 0)
		}
		c.Members = nil
		for id := range wire.NodeID(5) {
			c.start(id + 1)
		}
		check(t, c.Wait(10*time.Second))
		return c.Members[0].Status().Leader != 0
	}
	if !resumesAfter(2) {
		t.Fatal("two damaged disks stop the log")
	}
	if !resumesAfter(3) {
		bug.Errorf("every voter is connected, every frame has two sound copies, and nobody leads")
	}
}
