package replica_test

import (
	"bytes"
	"cmp"
	"slices"
	"testing"
	"time"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

// tail is five replicas whose first leader goes down with a frame that it does not know to be committed. Lockstep is
// deterministic, so a second such cluster's leader is the first one's, reverted with its memory.
type tail struct {
	lockstep.Cluster
	t      *testing.T
	strict bool
	disks  map[wire.NodeID]*disk.Disk
	leader wire.NodeID
	at     wire.Position // Where that frame starts.

	paused    *lockstep.Member // The first leader, as it was when it went down.
	successor wire.ClusterID   // Set by a forced restart.
	archive   store.Archive    // Nil if there is none.

	anchors     map[wire.NodeID]store.Anchor // Nil if the replicas have none.
	keepsFrames bool                         // Otherwise the caches hold none.
}

// If there is more, the leader is cut off, and seals a frame for each value.
func newTail(t *testing.T, value string, more ...string) *tail {
	return newArchivedTail(t, nil, value, more...)
}

func newArchivedTail(t *testing.T, archive store.Archive, value string, more ...string) *tail {
	var writes []wire.Write
	for _, value := range append([]string{value}, more...) {
		writes = append(writes, lockstep.Append("", 0, "s", []byte(value)))
	}
	return newTailOf(t, archive, writes)
}

func newTailOf(t *testing.T, archive store.Archive, writes []wire.Write) *tail {
	c := &tail{t: t, archive: archive}
	c.begin(writes)
	return c
}

func (c *tail) begin(writes []wire.Write) {
	t := c.t
	c.disks = make(map[wire.NodeID]*disk.Disk)
	members := []wire.Member{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}}
	for _, member := range members {
		c.disks[member.ID] = disk.New(uint64(member.ID))
		check(t, replica.Found(c.disks[member.ID], forkedCluster, member.ID, members))
		c.start(member.ID)
	}
	c.write("first")
	check(t, c.Wait(time.Second))
	c.leader = c.Members[0].Status().Leader
	leader := c.member(c.leader)
	c.at = leader.Status().Commit
	if len(writes) > 1 {
		c.Members = []*lockstep.Member{leader}
	}
	for _, write := range writes {
		end := leader.Status().Durable
		leader.Submit(write)
		check(t, c.Until(func() bool { return leader.Status().Durable > end }))
	}
	if leader.Status().Commit != c.at {
		t.Fatal("the leader already knows that its frame is committed")
	}
	c.paused = leader
	c.stop(c.leader)
}

func (c *tail) start(id wire.NodeID) {
	config := configFor(id)
	config.Cluster = cmp.Or(c.successor, config.Cluster)
	config.StrictRecovery = c.strict
	config.HasArchive = c.archive != nil
	config.Limits.SegmentBytes, config.Limits.CacheBytes = 64*wire.BlockBytes, 1
	if c.keepsFrames {
		config.Limits.CacheBytes = 1 << 20
	}
	devices := store.Devices{Disk: c.disks[id], Archive: c.archive}
	if c.anchors != nil {
		config.Anchor, devices.Anchor = new(c.anchors[id]), func(frame wire.LogID, voted wire.Term) func() error {
			c.anchors[id] = c.anchors[id].Holding(frame).Voting(voted)
			return func() error { return nil }
		}
	}
	if check(c.t, c.Start(config, devices)); c.anchors != nil {
		c.anchors[id] = c.Members[len(c.Members)-1].Anchor()
	}
}

func (c *tail) member(id wire.NodeID) *lockstep.Member {
	return c.Members[slices.IndexFunc(c.Members, func(m *lockstep.Member) bool { return m.Status().Node == id })]
}

func (c *tail) stop(id wire.NodeID) {
	c.Members = slices.DeleteFunc(c.Members, func(m *lockstep.Member) bool { return m.Status().Node == id })
}

func (c *tail) write(value string) {
	_, err := c.Write(lockstep.Append("", 0, "s", []byte(value)))
	check(c.t, err)
}

// moveOn commits the frame, and leaves it so far behind that a replica which returns needs a snapshot.
func (c *tail) moveOn() {
	check(c.t, c.Wait(3*time.Second))
	for range 20 {
		c.write("later")
	}
	check(c.t, c.Wait(5*time.Second))
}

// stopAFollower returns one that has the frame, and has not heard that it is committed.
func (c *tail) stopAFollower() wire.NodeID {
	check(c.t, c.Wait(20*time.Millisecond))
	status := c.Members[0].Status()
	if status.Durable <= c.at || status.Commit != c.at {
		c.t.Fatalf("the follower is at %v, and knows of commits to %v", status.Durable, status.Commit)
	}
	c.stop(status.Node)
	return status.Node
}

func (c *tail) revertLeader() { c.disks[c.leader] = newTail(c.t, "wrong").disks[c.leader] }

func (c *tail) damageRunningCopies() {
	for _, m := range c.Members {
		c.disks[m.Status().Node].FlipBit(store.SegmentName(c.at.Segment()), c.at.Within()+wire.StampBytes, 0)
	}
}

func (c *tail) holds(id wire.NodeID, value string) bool {
	slot, _ := store.OnDisk(c.disks[id])(c.at, wire.BlockBytes)
	frame, err := wire.ParseFrame(slot[wire.StampBytes:])
	return err == nil && bytes.Contains(frame, []byte(value))
}

func (c *tail) isWhole(id wire.NodeID) bool {
	status := c.member(id).Status()
	return status.Commit > c.at && status.MissingBytes == 0
}

func (c *tail) requireCommittedFrameEverywhere() {
	check(c.t, c.Wait(20*time.Second))
	for _, m := range c.Members {
		if id := m.Status().Node; !c.holds(id, "right") || !c.isWhole(id) {
			c.t.Errorf("replica %d has the committed frame: %t; it says that it is whole: %t", id, c.holds(id, "right"), c.isWhole(id))
		}
	}
}

func TestAFrameUnderAReusedMarkIsNotKeptBeneathASnapshot(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		c := newTail(t, "right")
		c.moveOn()
		c.revertLeader()
		c.start(c.leader)
		check(t, c.Until(func() bool {
			status := c.member(c.leader).Status()
			return status.MissingBytes > 0 && status.Durable >= status.Commit
		}))
		if restarts {
			c.stop(c.leader)
			c.start(c.leader)
		}
		c.requireCommittedFrameEverywhere()
	}
}

func TestTheLastCopyOfAFrameIsKeptBeneathASnapshot(t *testing.T) {
	t.Parallel()
	for _, oneIsDown := range []bool{false, true} {
		c := newTail(t, "right")
		if oneIsDown {
			c.stopAFollower()
		}
		c.moveOn()
		c.damageRunningCopies()
		c.start(c.leader)
		c.requireCommittedFrameEverywhere()
	}
}

// The only other copy is in doubt too, so nobody can tell which was committed. Under strict recovery it need not even be in reach.
func TestAFrameInDoubtIsNotBelievedAgainstAnother(t *testing.T) {
	t.Parallel()
	for _, strict := range []bool{false, true} {
		c := newTail(t, "right")
		holder := c.stopAFollower()
		c.moveOn()
		c.damageRunningCopies()
		c.revertLeader()
		c.strict = strict
		c.start(c.leader)
		if !strict {
			c.start(holder)
		}
		check(t, c.Wait(20*time.Second))
		if c.isWhole(c.leader) || !c.holds(holder, "right") {
			t.Errorf("strict: %t. The wrong frame was believed", strict)
		}
		for id := range c.disks {
			if id != c.leader && c.holds(id, "wrong") {
				t.Errorf("strict: %t. Replica %d was given the wrong frame", strict, id)
			}
		}
	}
}

// To the four that are up, this looks just as if the frame were the last copy of the committed one.
func TestAFrameUnderAReusedMarkIsNotBelievedWithNoHolderInReach(t *testing.T) {
	t.Parallel()
	if believesItsOwnFrame(t, true) {
		t.Errorf("it has taken its own frame for the committed one")
	}
}

func TestWithoutStrictRecoveryAFrameUnderAReusedMarkCanBeBelieved(t *testing.T) {
	t.Parallel()
	limit := knownbug.Limit(t)
	if believesItsOwnFrame(t, false) {
		limit.Errorf("it has taken its own frame for the committed one")
	}
}

func believesItsOwnFrame(t *testing.T, strict bool) bool {
	c := newTail(t, "right")
	c.stopAFollower()
	c.moveOn()
	c.damageRunningCopies()
	c.revertLeader()
	c.strict = strict
	c.start(c.leader)
	check(t, c.Wait(10*time.Second))
	return c.isWhole(c.leader) && c.holds(c.leader, "wrong")
}
