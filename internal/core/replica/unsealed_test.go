package replica_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/lockstep"
)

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

// The limit that journal/N62-a-resume-beside-a-damaged-write.md proves. The loss takes the operator's word, and destroys no copy.
func TestAResumeBesideADamagedUnsealedWriteLeavesItsEntryWithTheAbsent(t *testing.T) {
	t.Parallel()
	c := &tail{t: t, strict: true}
	c.begin([]wire.Write{lockstep.Append("", 0, "s", []byte("second"))})
	c.start(c.leader)
	c.write("third")
	check(t, c.Wait(time.Second))
	leader := c.Members[0].Status().Leader
	others := slices.DeleteFunc([]wire.NodeID{1, 2, 3, 4, 5}, func(id wire.NodeID) bool { return id == leader })
	c.stop(others[2])
	c.stop(others[3])
	c.write("sealed at once, so the next seal waits")
	at := c.member(leader).Status().Commit
	c.write("acknowledged")
	c.Members = nil
	c.disks[others[1]].FlipBit(store.SegmentName(at.Segment()), at.Within()+wire.StampBytes+wire.FrameHeaderBytes, 0)
	for _, id := range others[1:] {
		c.start(id)
	}
	if check(t, c.Wait(10*time.Second)); c.Members[0].Status().Leader != 0 {
		t.Fatal("they went on without the operator's word")
	}

	c.Attended = true
	c.write("after the resume")
	c.start(leader)
	if halt := c.Wait(5 * time.Second); halt != nil {
		t.Fatal(halt)
	}
	returned := c.disks[leader]
	aside, err := store.ListSetAside(returned)
	check(t, err)
	if len(aside) != 1 || !bytes.Contains(returned.Visible(aside[0], 0, int(returned.Size(aside[0]))), []byte("acknowledged")) {
		t.Errorf("the holder that returned has set aside %v, without the entry", aside)
	}
}
