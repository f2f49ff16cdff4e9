package replica_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/state"
	"tideline/internal/core/storage/rescue"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

// rejoin starts the first leader, and returns as soon as a snapshot has put its frame in doubt.
func (c *tail) rejoin() {
	c.start(c.leader)
	check(c.t, c.Until(func() bool {
		status := c.member(c.leader).Status()
		return status.MissingBytes > 0 && status.Durable >= status.Commit
	}))
}

// forceRestart makes a seed from some disks, and founds a new cluster on those, on the first leader's, and on empty ones.
func (c *tail) forceRestart(survivors ...wire.NodeID) {
	c.Members = nil
	wreck := rescue.Wreck{Cluster: forkedCluster}
	for _, id := range survivors {
		wreck.Disks = append(wreck.Disks, c.disks[id])
	}
	salvage, err := rescue.FromSurvivors(wreck)
	check(c.t, err)
	c.successor = forkedCluster + 1<<32
	members := []wire.Member{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}}
	seed := salvage.Seed(c.successor, members)
	for _, member := range members {
		if member.ID != c.leader && !slices.Contains(survivors, member.ID) {
			c.disks[member.ID].Wipe()
		}
		check(c.t, seed.Plant(c.disks[member.ID], store.Owner{Cluster: c.successor, Node: member.ID}, members))
		c.start(member.ID)
	}
}

func (c *tail) requireCommittedFrameIsRead() {
	c.requireCommittedFrameEverywhere()
	for _, m := range c.Members {
		batches, err := c.Read(m, "s")
		if err != nil || len(batches) < 2 || !bytes.Contains(batches[1].Batch, []byte("right")) {
			c.t.Errorf("replica %d does not serve the committed entry: %v", m.Status().Node, err)
		}
	}
}

// This is the runbook's way out when two logs differ under one mark.
func TestAForcedRestartKeepsNoOtherSurvivorsFrameUnderAReusedMark(t *testing.T) {
	t.Parallel()
	c := newTail(t, "right")
	holder := c.stopAFollower()
	c.revertLeader()
	c.forceRestart(holder)
	c.requireCommittedFrameIsRead()
}

// The rest of the new cluster is up before the survivor that the seed was made from. That majority never held the committed frame.
func TestAFrameBeneathASeedIsNotBelievedBeforeEveryVoterHasLooked(t *testing.T) {
	t.Parallel()
	c := newTail(t, "right")
	holder := c.stopAFollower()
	c.revertLeader()
	c.forceRestart(holder)
	c.stop(holder)
	check(t, c.Wait(30*time.Second))
	c.start(holder)
	c.requireCommittedFrameIsRead()
}

func TestAForcedRestartLiftsNoDoubt(t *testing.T) {
	t.Parallel()
	c := newTail(t, "right")
	c.moveOn()
	holder := c.Members[0].Status().Node
	c.revertLeader()
	c.rejoin()
	c.forceRestart(holder)
	c.requireCommittedFrameIsRead()
}

func TestASeedTakesAFrameThatIsKnownToBeCommittedOverOneInDoubt(t *testing.T) {
	t.Parallel()
	c := newTail(t, "right")
	c.write("later")
	c.write("later")
	holder := c.Members[0].Status().Node
	c.revertLeader()
	c.forceRestart(c.leader, holder)
	c.requireCommittedFrameIsRead()
}

// holderThatKnows lets the first leader go on, and returns a follower whose log ends in the frame, known to be committed.
func (c *tail) holderThatKnows() wire.NodeID {
	c.Members = append(c.Members, c.paused)
	check(c.t, c.Wait(3*time.Second))
	return c.Members[0].Status().Node
}

func TestASeedJoinsNoFramesOfTwoLogsUnderOneMark(t *testing.T) {
	t.Parallel()
	c := newTail(t, "right")
	holder := c.holderThatKnows()
	c.disks[c.leader] = newTail(t, "wrong", "after").disks[c.leader]
	c.forceRestart(c.leader, holder)
	c.requireCommittedFrameIsRead()
}

// The reverted leader's log is the longer, so it is the one that the runbook picks.
func TestASeedIsNotPlantedOverAnotherFrameThatIsKnownToBeCommitted(t *testing.T) {
	t.Parallel()
	c := newTail(t, "right")
	holder := c.holderThatKnows()
	reverted := newTail(t, "wrong", "after").disks[c.leader]
	salvage, err := rescue.FromSurvivors(rescue.Wreck{Cluster: forkedCluster, Disks: []store.Disk{reverted}})
	check(t, err)
	members := []wire.Member{{ID: holder}}
	seed := salvage.Seed(forkedCluster+1<<32, members)
	if err := seed.Plant(c.disks[holder], store.Owner{Cluster: seed.Cluster, Node: holder}, members); err == nil {
		t.Error("a seed without the committed frame was planted over it")
	}
}

func TestAForcedRestartKeepsALastCopyThatIsInDoubt(t *testing.T) {
	t.Parallel()
	c := newTail(t, "right")
	c.moveOn()
	holder := c.Members[0].Status().Node
	c.damageRunningCopies()
	c.rejoin()
	c.strict = true
	c.forceRestart(holder, c.leader)
	c.requireCommittedFrameIsRead()
}

func TestInspectCallsNoFrameInDoubtCommitted(t *testing.T) {
	t.Parallel()
	c := newTail(t, "right")
	c.moveOn()
	c.revertLeader()
	c.rejoin()
	seen := false
	_, err := rescue.Inspect(c.disks[c.leader], func(frame wire.Frame, committed bool) error {
		if frame.Start() == c.at {
			seen = true
		}
		if committed != (frame.Start() < c.at) && frame.Start() <= c.at {
			t.Errorf("the frame at %v is shown as committed: %t", frame.Start(), committed)
		}
		return nil
	})
	if err != nil || !seen {
		t.Errorf("the frame is not shown: %v", err)
	}
}

// A scan makes its own pointers, so no digest would keep the frame from a reader.
func TestARebuildOfTheIndexScansNoFrameInDoubt(t *testing.T) {
	t.Parallel()
	c := newTail(t, "right")
	c.moveOn()
	c.revertLeader()
	c.rejoin()
	survey, err := store.TakeSurvey(c.disks[c.leader])
	check(t, err)
	log, err := state.Decode(survey.State)
	check(t, err)
	reader := &store.Reader{
		Devices: store.Devices{Disk: c.disks[c.leader]}, Archive: store.ArchiveReader{History: log.History},
		Missing: survey.Manifest.Missing,
	}
	frames, err := store.Scanner{Reader: reader, ChunkBytes: 1 << 20}.Frames(0)
	check(t, err)
	if end := frames[len(frames)-1].End(); end != c.at {
		t.Errorf("the scan reached %v, and the frame at %v is in doubt", end, c.at)
	}
}

func TestAReaderIsNeverGivenAFrameInDoubt(t *testing.T) {
	t.Parallel()
	c := newTail(t, "right")
	holder := c.stopAFollower()
	c.moveOn()
	c.damageRunningCopies()
	c.revertLeader()
	c.start(c.leader)
	c.start(holder)
	check(t, c.Wait(5*time.Second))
	for _, streams := range [][]string{{"s"}, nil} {
		m := c.member(c.leader)
		m.Connect()
		batches, err := c.Read(m, streams...)
		if err == nil || slices.ContainsFunc(batches, func(d wire.Delivery) bool { return bytes.Contains(d.Batch, []byte("wrong")) }) {
			t.Errorf("a read of %q gave %d batches, and %v", streams, len(batches), err)
		}
	}
}

// What every replica cannot find, `tideline give-up` offers to give up.
func TestALastCopyThatIsInDoubtCannotBeGivenUp(t *testing.T) {
	t.Parallel()
	c := newTail(t, "right")
	c.stopAFollower()
	c.moveOn()
	c.damageRunningCopies()
	c.strict = true
	c.start(c.leader)
	check(t, c.Wait(20*time.Second))
	if c.isWhole(c.leader) {
		t.Fatal("the frame is no longer in doubt")
	}
	if unfound := c.member(c.leader).Status().Unfound; unfound.Overlaps(c.at, c.at+1) {
		t.Errorf("the replica that has the last copy says that it cannot find %v", unfound)
	}
}

// Four of five are up, and one of them has the committed frame. But the fifth might have another under that mark.
func TestALastCopyThatIsInDoubtIsReadWhileAVoterIsDown(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "L22")
	c := newTail(t, "right")
	c.moveOn()
	c.damageRunningCopies()
	down := c.Members[slices.IndexFunc(c.Members, func(m *lockstep.Member) bool { return m.Status().Role != wire.Leader })].Status().Node
	c.stop(down)
	c.strict = true
	c.start(c.leader)
	check(t, c.Wait(20*time.Second))
	holder := c.member(c.leader)
	holder.Connect()
	if _, err := c.Read(holder, "s"); err != nil {
		bug.Errorf("the replica that has the last copy does not serve it: %v", err)
	}
	c.start(down)
	c.requireCommittedFrameIsRead()
}

// Such a peer goes on sending its status, and never finishes a search.
func TestAPeerWithAHungDiskKeepsNoLastCopyInDoubtForGood(t *testing.T) {
	t.Parallel()
	c := newTail(t, "right")
	c.moveOn()
	c.damageRunningCopies()
	for _, m := range c.Members {
		if m.Status().Role != wire.Leader {
			m.IsHung = true
			break
		}
	}
	c.start(c.leader)
	check(t, c.Wait(time.Minute))
	if !c.isWhole(c.leader) || !c.holds(c.leader, "right") {
		t.Error("four replicas with working disks cannot read a frame that one of them has")
	}
}

func TestReplicasThatCouldRenameNothingResumeOnlyWithEveryVoter(t *testing.T) {
	t.Parallel()
	c := newTail(t, "right")
	for _, directory := range c.disks {
		directory.Before = func(o disk.Operation) error {
			if o.Verb == disk.Rename {
				return store.ErrNoSpace
			}
			return nil
		}
	}
	c.write("later")
	check(t, c.Wait(time.Second))
	c.Members = nil
	for id := range wire.NodeID(5) {
		if id+1 != c.leader {
			c.start(id + 1)
		}
	}
	check(t, c.Wait(10*time.Second))
	if leader := c.Members[0].Status().Leader; leader != 0 {
		t.Errorf("replica %d was elected by disks that may be backups", leader)
	}
	c.start(c.leader)
	c.write("last")
}

// The seed needs the reverted disk for its earlier frames, and takes the contested one from a survivor that is the last to start.
func TestASurvivorThatAnotherContradictsWaitsForEveryVoter(t *testing.T) {
	t.Parallel()
	c := newTail(t, "right")
	c.write("later")
	c.write("later")
	holder := c.Members[0].Status().Node
	c.revertLeader()
	c.forceRestart(c.leader, holder)
	c.stop(holder)
	check(t, c.Wait(30*time.Second))
	c.start(holder)
	c.requireCommittedFrameIsRead()
}

// Whichever frame the seed took, the other may be the one that was acknowledged.
func TestAForcedRestartReportsTwoFramesThatNobodyKnowsToBeCommitted(t *testing.T) {
	t.Parallel()
	c := newTail(t, "right")
	holder := c.stopAFollower()
	c.revertLeader()
	salvage, err := rescue.FromSurvivors(rescue.Wreck{Cluster: forkedCluster, Disks: []store.Disk{c.disks[c.leader], c.disks[holder]}})
	check(t, err)
	if len(salvage.Damage) != 1 {
		t.Errorf("the damage is %q", salvage.Damage)
	}
}

// Every sure copy is damaged. Of the two replicas that have a frame there, neither knows it to be committed.
func TestAGapIsFilledThoughTwoFramesAreInDoubtThere(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "L22")
	c := newTail(t, "right")
	holder := c.stopAFollower()
	c.moveOn()
	c.damageRunningCopies()
	c.revertLeader()
	c.start(c.leader)
	c.start(holder)
	check(t, c.Wait(30*time.Second))
	if !c.isWhole(holder) {
		bug.Errorf("every voter is up, and the replica that has the committed frame does not serve it")
	}

	// The runbook's way out.
	c.stop(c.leader)
	c.disks[c.leader].Wipe()
	c.start(c.leader)
	c.stop(holder)
	c.start(holder)
	check(t, c.Wait(30*time.Second))
	if !c.isWhole(holder) || !c.holds(holder, "right") || !c.holds(c.leader, "right") {
		t.Error("the gap stays though the reverted replica was emptied")
	}
}
